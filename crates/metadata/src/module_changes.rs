//! Turns the module or the table block of a change into a blob before the leader proposes that change.
//!
//! A job verifies the module and stores it on this node. The group then stages it and applies the entry
//! that names it, and the change follows with a reference in the module's place.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
};

use bytes::Bytes;
use tailfold_protocol::{
    ConnectionId, Digest, Error, NodeId,
    blob::{decode_reference, encode_reference, resolve_digest},
    deployment::GuestLimits,
    machine::JobClass,
    metadata::{Change, ExpectedState},
};
use tailfold_service::{Context, Requester, Session};
use tailfold_storage::{BlobHandle, BlobStore};

use crate::uploads::Uploads;

/// Each holds its module in memory.
const MAX_PENDING_CHANGE_COUNT: usize = 64;

/// A change whose sender is authorized.
pub(crate) struct ChangeRequest {
    pub session: Session,
    pub requester: Requester,
    pub change_id: u128,
    pub actor: String,
    pub change: Change,
    pub expected: Option<ExpectedState>,
}

impl ChangeRequest {
    pub fn find_module(&mut self) -> Option<&mut Bytes> {
        match &mut self.change {
            Change::Deploy { module, .. }
            | Change::RestoreDeployment { module, .. }
            | Change::StoreTableBlob { content: module, .. } => Some(module),
            _ => None,
        }
    }
}

enum Stage {
    Storing(mpsc::Receiver<Result<BlobHandle, Error>>),
    Staging(BlobHandle),
}

struct PendingChange {
    stage: Stage,
    /// The request and its retries.
    requests: Vec<ChangeRequest>,
}

#[derive(Default)]
pub(crate) struct ModuleChanges {
    pub uploads: Uploads,
    /// By change id.
    pending: BTreeMap<u128, PendingChange>,
}

pub(crate) fn verify_module(module: &[u8], limits: &GuestLimits) -> Result<(), Error> {
    tailfold_module::verify_deployment(module, limits)
        .map_err(|error| Error::InvalidRequest(error.to_string()))
}

impl ModuleChanges {
    /// `request` must have a module. [`Self::take_ready_requests`] returns it with a reference.
    pub fn push_request(
        &mut self,
        context: &Context<'_>,
        store: &Arc<BlobStore>,
        request: ChangeRequest,
    ) -> Result<(), Error> {
        if let Some(PendingChange { requests, .. }) = self.pending.get_mut(&request.change_id) {
            // The first request's module is the one that is verified and stored.
            if (&requests[0].actor, split_change(&requests[0].change))
                != (&request.actor, split_change(&request.change))
            {
                return Err(Error::Overloaded("another attempt of this change is running".into()));
            }
            requests.retain(|other| other.requester != request.requester);
            requests.push(request);
            return Ok(());
        }
        if self.pending.len() >= MAX_PENDING_CHANGE_COUNT {
            return Err(Error::Overloaded("too many modules are being deployed".into()));
        }
        let stage = self.start_change(context, store, request.session.peer, &request.change)?;
        self.pending.insert(request.change_id, PendingChange { stage, requests: vec![request] });
        Ok(())
    }

    fn start_change(
        &mut self,
        context: &Context<'_>,
        store: &Arc<BlobStore>,
        peer: NodeId,
        change: &Change,
    ) -> Result<Stage, Error> {
        let (field, limits) = split_change(change);
        let content = match (decode_reference(field), change) {
            (None, _) => field.clone(),
            (Some(digest), Change::Deploy { app, .. } | Change::StoreTableBlob { app, .. }) => {
                let content = self.uploads.find_content(context.now.monotonic, app, digest);
                content.ok_or_else(|| Error::NotFound(format!("an upload of module {digest}")))?
            }
            // A shard returns a module that was verified at its deployment.
            (Some(digest), _) => return Ok(Stage::Staging(store.acquire_blob(digest, Some(peer)))),
        };
        let ((sender, receiver), store, field) = (mpsc::channel(), store.clone(), field.clone());
        let store_module = move || {
            let digest = resolve_digest(&field);
            if Digest::from_content(&content) != digest {
                return Err(Error::InvalidRequest(format!("the upload is not module {digest}")));
            }
            limits.map_or(Ok(()), |limits| verify_module(&content, &limits))?;
            Ok(store.insert_blob(digest, &content)?)
        };
        // The receiver is gone if the leadership has ended.
        context
            .executor
            .spawn(JobClass::Foreground, Box::new(move || drop(sender.send(store_module()))));
        Ok(Stage::Storing(receiver))
    }

    /// Returns the requests whose blobs the group names, and answers those that have failed.
    pub fn take_ready_requests(&mut self, context: &mut Context<'_>) -> Vec<ChangeRequest> {
        let mut ready = Vec::new();
        self.uploads.expire_uploads(context.now.monotonic);
        self.pending.retain(|_, PendingChange { stage, requests }| {
            if let Stage::Storing(receiver) = stage {
                match receiver.try_recv() {
                    Ok(Ok(handle)) => *stage = Stage::Staging(handle),
                    Ok(Err(error)) => {
                        for ChangeRequest { requester, change, .. } in requests {
                            if let Change::Deploy { app, module, .. }
                            | Change::StoreTableBlob { app, content: module } = change
                                && let (Some(digest), Error::InvalidRequest(_)) =
                                    (decode_reference(module), &error)
                            {
                                self.uploads.discard_upload(app, digest);
                            }
                            requester.send_error(context, error.clone());
                        }
                        return false;
                    }
                    Err(_) => {}
                }
            }
            let Stage::Staging(handle) = stage else { return true };
            if !context.consensus.require_blob(handle.get_digest(), None) {
                return true;
            }
            for mut request in requests.drain(..) {
                *request.find_module().expect("it has a module") =
                    encode_reference(handle.get_digest());
                if let Change::StoreTableBlob { app, .. } = &request.change {
                    self.uploads.discard_upload(app, handle.get_digest());
                }
                ready.push(request);
            }
            false
        });
        ready
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Abandons the changes that only `connection` waits for.
    pub fn handle_disconnection(&mut self, connection: ConnectionId) {
        self.pending.retain(|_, PendingChange { requests, .. }| {
            requests.retain(|request| request.requester.connection != connection);
            !requests.is_empty()
        });
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.pending
            .into_values()
            .flat_map(|change| change.requests)
            .map(|request| request.requester)
    }
}

/// Returns the module or its reference, and the limits under which it needs verification.
fn split_change(change: &Change) -> (&Bytes, Option<GuestLimits>) {
    match change {
        Change::Deploy { module, limits, .. } => (module, Some(*limits)),
        Change::RestoreDeployment { module, .. }
        | Change::StoreTableBlob { content: module, .. } => (module, None),
        _ => unreachable!("the change has a module"),
    }
}
