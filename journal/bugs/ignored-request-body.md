# A key in a request's body was ignored, and the request acted on the whole application

**Found by** a model's independent test of the HTTP API, on release 0.3.

**Symptom.** `curl -d key=4711 …/pause` paused every workload, and `DELETE …/rejections` with `{"key":"4711"}` dismissed every
workload's faults for good.

**Cause.** These handlers take their parameters from the query string, and did not read the body.

**Fix.** Every `POST` and `DELETE` that takes no body refuses one. `{}` stays accepted, because some HTTP libraries send it
by default and it holds no parameter. Checking only `Content-Length` would have refused it, and missed a chunked body.

**Cost.** A program that sent another body to these endpoints gets 400.

**Test.** `a_parameter_in_the_body_is_refused_instead_of_ignored`.
