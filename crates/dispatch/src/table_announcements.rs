//! Sends each table set to the agents before the inputs that read it.

use std::collections::BTreeMap;

use tailfold_protocol::{
    AppId,
    agent::AgentMessage,
    table::{TableRecord, TableSetId},
};
use tailfold_service::Context;
use tailfold_shard_state::ShardState;

use crate::{Dispatcher, link::Channel};

/// The sets that one connection has carried, by application.
#[derive(Default)]
pub(crate) struct AnnouncedTables {
    installed_ids: BTreeMap<AppId, TableSetId>,
    upcoming_ids: BTreeMap<AppId, TableSetId>,
    /// From [`tailfold_protocol::agent::Notice::TablesLoaded`].
    pub loaded_ids: BTreeMap<AppId, TableSetId>,
}

impl Channel {
    /// Sends the installed sets that the agent has not received.
    pub(crate) fn send_installed_tables(&mut self, context: &mut Context<'_>, state: &ShardState) {
        for (&app, tables) in &state.tables {
            let id = tables.installed.set.id;
            if self.tables.installed_ids.insert(app, id) != Some(id) {
                let tables = Box::new(tables.installed.clone());
                self.send_message(context, AgentMessage::InstalledTables { app, tables });
            }
        }
    }
}

impl Dispatcher {
    /// Announces the set of `record`. Returns false while it `is_awaited` and a healthy agent has not
    /// loaded it. Repeat the call in each poll. The shard must answer reads of the set meanwhile.
    pub fn announce_upcoming_tables(
        &mut self,
        context: &mut Context<'_>,
        app: AppId,
        record: &TableRecord,
        is_awaited: bool,
    ) -> bool {
        let (id, mut is_loaded) = (record.set.id, true);
        for link in self.router.agent_table.links.iter_mut().filter(|link| link.is_connected()) {
            if link.channel.tables.upcoming_ids.insert(app, id) != Some(id) {
                let message =
                    AgentMessage::UpcomingTables { app, record: record.clone().into(), is_awaited };
                link.channel.send_message(context, message);
            }
            is_loaded &=
                !link.status.is_healthy() || link.channel.tables.loaded_ids.get(&app) == Some(&id);
        }
        is_loaded || !is_awaited
    }
}
