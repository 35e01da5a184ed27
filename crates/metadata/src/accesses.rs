//! The metadata group's part of the access log, which has the requests that it has refused.

use tailfold_protocol::{
    MonotonicTime,
    access_log::AccessTarget,
    codec::encode_stored,
    metadata::{Change, MetadataRequest},
};
use tailfold_service::Context;

use crate::{Metadata, get_proposal_time, replicated::Command};

pub fn describe_target(request: &MetadataRequest) -> AccessTarget {
    let (operation, app) = match request {
        MetadataRequest::Change { change, .. } => match &**change {
            Change::Deploy { app, .. } => ("deploy", Some(app)),
            Change::Promote { app, .. } => ("promote", Some(app)),
            Change::Rollback { app, .. } => ("rollback", Some(app)),
            Change::RecordRedrive { app, .. } => ("redrive", Some(app)),
            Change::AddLegalHold { app, .. } | Change::RemoveLegalHold { app, .. } => {
                ("legal-holds", Some(app))
            }
            Change::IssueDirective { app, .. } => ("administer", Some(app)),
            Change::CreateToken { .. }
            | Change::UpdateToken { .. }
            | Change::RevokeToken { .. } => ("tokens", None),
            Change::SetRetention { .. } => ("retention", None),
            _ => ("administer", None),
        },
        MetadataRequest::UploadModule { app, .. } => ("deploy", Some(app)),
        MetadataRequest::ReadAdminLog { .. } => ("admin-log", None),
        MetadataRequest::ReadAccessLog { .. } => ("access-log", None),
        MetadataRequest::GetLegalHolds => ("legal-holds", None),
        _ => ("other", None),
    };
    AccessTarget::new(operation, app.map(String::as_str), None)
}

impl Metadata {
    /// Returns the time of the next proposal.
    pub(crate) fn propose_accesses(&mut self, context: &mut Context<'_>) -> Option<MonotonicTime> {
        let time = get_proposal_time(context);
        if let Some((batch, time)) = self.accesses.take_due_batch(context, time.is_some()).zip(time)
        {
            context
                .consensus
                .propose_entry(encode_stored(&Command::RecordAccesses { time, batch }).into());
        }
        self.accesses.get_next_deadline()
    }
}
