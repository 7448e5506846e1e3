# A body on a route without one is ignored

A model tester found this.

**Symptom.** `DELETE /v1/documents/ID` with `{"dry_run": true}` deletes the document, and `GET /v1/export` with `{"query": ...}` exports everything. An unknown field must get 400.

**Cause.** The router checks every query string, but only a handler that reads a body checks that.

**Fix.** The router refuses a body for each handler whose OpenAPI annotation has none. `null` and `{}` count as no body.

**Test.** `test_body_of_a_route_without_one_is_refused` in `tests/known_bugs/test_client_interfaces.py`.
