//! One caller's failure does not fail the appends of others that share its session.

use tailfold_client::{AppendError, core::FailureFlag};
use tailfold_protocol::Error;

use crate::{SHORT_TIME, build_disk_full_error, model::TIMEOUT, start_model, submit_record};

#[test]
fn a_timeout_fails_no_later_append() {
    let mut model = start_model();
    model.frozen_nodes = [true; 3];
    let expired = submit_record(&mut model, b"expired", None);
    model.run_for(TIMEOUT / 20);
    let later = submit_record(&mut model, b"later", None);
    model.run_for(TIMEOUT * 19 / 20 + SHORT_TIME);
    assert!(matches!(expired.try_recv(), Ok(Err(AppendError::OutcomeUnknown(_)))));
    model.frozen_nodes = [false; 3];
    model.run_for(TIMEOUT);
    assert_eq!((later.try_recv(), model.log.len()), (Ok(Ok(2)), 3));
}

#[test]
fn a_forbidden_append_fails_no_other_one_of_its_batch() {
    let mut model = start_model();
    let error = Error::PermissionDenied("model".into());
    // The merged batch is refused, and then the first append alone.
    model.refusals.extend([error.clone(), error.clone()]);
    let flag = FailureFlag::default();
    let forbidden = submit_record(&mut model, b"forbidden", Some(&flag));
    let dependent = submit_record(&mut model, b"dependent", Some(&flag));
    let permitted = submit_record(&mut model, b"permitted", None);
    model.run_for(SHORT_TIME);
    assert_eq!(forbidden.try_recv(), Ok(Err(AppendError::NotSaved(error))));
    assert!(matches!(dependent.try_recv(), Ok(Err(AppendError::NotSaved(_)))));
    assert_eq!(permitted.try_recv(), Ok(Ok(1)));
    assert_eq!(model.log, [&b"first"[..], b"permitted"]);
}

#[test]
fn a_failed_producer_names_its_first_failure() {
    let mut model = start_model();
    let flag = FailureFlag::default();
    model.refusals.push_back(build_disk_full_error());
    submit_record(&mut model, b"refused", Some(&flag));
    model.run_for(SHORT_TIME);
    let dependent = submit_record(&mut model, b"dependent", Some(&flag));
    model.run_for(SHORT_TIME);
    let message = dependent.try_recv().unwrap().unwrap_err().to_string();
    assert!(message.contains(&build_disk_full_error().to_string()), "{message}");
}
