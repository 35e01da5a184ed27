# A slow `deploy` undid a later deployment of its own module

**Found by** a model's independent test of the release fixes, against separate processes.

**Symptom.** During a dry run, an operator rolled back and deployed the withdrawn module to one key. The slow `deploy`
then gave it to every key. It also restored the limits that a later deployment had changed.

**Cause.** After a conflict, the client retried if the latest deployment had the same module. It ignored that
deployment's settings, and the deployments before it.

**Fix.** It retries only if every later deployment has the same module, limits, canary and options. A release that omits
the dry run because it only relaxes the running deployment is now checked too. One with both allowances is ordered after
a concurrent deployment, as before, unless that has changed the limits that it inherits during its compilation.

**Cost.** Of two concurrent deployments of one module with different settings, the slower one fails.

**Test.** `a_slow_deployment_undoes_no_later_one_of_its_module`.
