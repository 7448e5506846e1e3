# After a proxy's 503, the Python client says that an applied update applied nothing

A model tester found this.

**Symptom.** A reverse proxy forwards a delete and answers its own 503, as after a reset connection. If the retries reach no gateway, the error's code is
`unavailable`, although the delete has applied. By reading, the command does the same, and both renew `Sealdex-Log-Index` for the retry.

**Cause.** `parse_error` in `_transport.py` and `RequestError::is_outcome_unknown` take only 502 and 504 for an unknown outcome.

**Fix.** The Python client and the command take every 5xx without a gateway's error code for an unknown outcome, as the page does.

**Test.** `test_status_503_of_a_proxy_is_an_unknown_outcome` in `tests/known_bugs/test_client_interfaces.py`.
