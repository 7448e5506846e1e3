# `?dry_run=true` was ignored, and the delete applied

**Found by** a model tester, on both changes by query.

**Cause.** Only the handlers that read a query parameter refused unknown ones.

**Fix.** The route table marks those handlers, and the router refuses a query string for every other authenticated route. The routes of the sign-in flow and `/health` still ignore unknown parameters, which identity providers and probes add.

**Cost.** A program that appends its own parameters gets 400.

**Test.** `every_authenticated_route_refuses_an_unknown_query_parameter`.
