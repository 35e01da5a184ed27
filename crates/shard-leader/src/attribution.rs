//! Decides which token the inputs of a request record.

use tailfold_protocol::{
    Error, Role,
    author::{Author, BatchAuthors},
    cluster::ClusterMap,
    kafka::KafkaCommand,
    limits::MAX_NAME_BYTES,
    shard::ShardRequest,
    version::FormatVersion,
};
use tailfold_service::Session;
use tailfold_shard_state::ShardState;

/// Keeps the authors that a gateway states, because it has checked their tokens. Replaces those of any
/// other peer by its own token.
pub fn attribute_request(
    map: &ClusterMap,
    state: &ShardState,
    session: &Session,
    request: &mut ShardRequest,
) -> Result<(), Error> {
    if state.active_version < FormatVersion::V5 {
        request.set_author(None);
    } else if session.peer.role == Role::Gateway {
        check_stated_authors(request)?;
    } else {
        request.set_author(session.find_author(map).as_ref());
    }
    if let ShardRequest::Append(append) = request {
        state.producers.abbreviate_authors(append);
    }
    Ok(())
}

fn check_stated_authors(request: &ShardRequest) -> Result<(), Error> {
    let check_name = |author: &Option<Author>| {
        let size_bytes = author.as_ref().map_or(0, |author| author.name.len());
        Error::check_size("the token name", size_bytes, MAX_NAME_BYTES)
    };
    match request {
        ShardRequest::Append(append) if append.authors == BatchAuthors::OfSession => {
            Err(Error::InvalidRequest("only a leader abbreviates the authors of a batch".into()))
        }
        ShardRequest::Append(append) => {
            append.authors.list_runs().iter().try_for_each(|run| check_name(&run.author))
        }
        ShardRequest::Redrive(redrive) => check_name(&redrive.author),
        ShardRequest::Import(import) => check_name(&import.author),
        ShardRequest::KafkaCommand(command) => match &**command {
            KafkaCommand::AppendPart(part) => check_name(&part.author),
            _ => Ok(()),
        },
        _ => Ok(()),
    }
}
