//! Finds the earlier versions of a table.
//!
//! A shard that lags installs only the latest set, so one shard's table log can lack a version that the
//! inputs of another have read.

use futures_util::future::try_join_all;
use tailfold_protocol::{
    Error,
    table::{TableSet, TableVersion},
};

use super::{TableReader, TableReport, build_unknown_table_error};
use crate::Client;

/// Returns the shard's last retained set in which the table `name` has at most the version `number`, by a
/// binary search.
async fn search_shard(
    reader: &TableReader,
    name: &str,
    number: u64,
) -> Result<Option<TableSet>, Error> {
    let (mut low, mut high, mut found) = (0, reader.fetch_installed().await?.set.id + 1, None);
    // The last such set needs the fewest old records.
    while low < high
        && let middle = low.midpoint(high)
        && let Some(record) = reader.find_record(middle).await?
    {
        let version = record.set.tables.get(name).map(|version| version.number);
        if version > Some(number) {
            high = middle.min(record.previous_id + 1);
        } else {
            low = record.set.id + 1;
            found = version.map(|_| record.set);
        }
    }
    Ok(found)
}

/// Returns the version that precedes `version` in the reader's shard, without a search.
async fn find_previous_version(
    reader: &TableReader,
    name: &str,
    version: &TableVersion,
) -> Result<Option<TableVersion>, Error> {
    let Some(first) = reader.find_record(version.created_at.get_unsigned_micros()).await? else {
        return Ok(None);
    };
    let previous = reader.find_record(first.previous_id).await?;
    Ok(previous.and_then(|record| record.set.tables.get(name).copied()))
}

impl Client {
    /// Returns a set with the latest retained version of the table `name` that is at most `number`, and
    /// a reader of a shard that has it. Needs the other shards only if that of `reader` lacks `number`.
    pub(super) async fn find_table_version(
        &self,
        reader: &TableReader,
        name: &str,
        number: u64,
    ) -> Result<Option<(TableSet, TableReader)>, Error> {
        let get_number = |set: &TableSet| set.tables[name].number;
        let own = search_shard(reader, name, number).await?;
        if let Some(set) = own.filter(|set| get_number(set) == number) {
            return Ok(Some((set, reader.clone())));
        }
        let readers = self
            .get_cluster_map()
            .list_shards()
            .map(|shard| reader.with_shard(shard))
            .collect::<Vec<_>>();
        let searches =
            Vec::from_iter(readers.iter().map(|reader| search_shard(reader, name, number)));
        let sets = try_join_all(searches).await?.into_iter().zip(readers);
        let found = sets.filter_map(|(set, reader)| Some((set?, reader)));
        Ok(found.max_by_key(|(set, _)| get_number(set)))
    }

    /// Returns at most `limit` retained versions of a table, newest first.
    pub async fn list_table_versions(
        &self,
        app_name: &str,
        name: &str,
        limit: usize,
    ) -> Result<Vec<TableReport>, Error> {
        let mut reader = self.create_table_reader(app_name).await?;
        let current = reader.fetch_installed().await?.set.tables.remove(name);
        let mut version = current.ok_or_else(|| build_unknown_table_error(name))?;
        let mut reports = vec![TableReport::new(name, &version)];
        while reports.len() < limit && version.number > 1 {
            let number = version.number - 1;
            let previous = find_previous_version(&reader, name, &version).await?;
            if let Some(previous) = previous.filter(|previous| previous.number == number) {
                version = previous;
            } else if let Some((set, source)) =
                self.find_table_version(&reader, name, number).await?
            {
                (version, reader) = (set.tables[name], source);
            } else {
                break;
            }
            reports.push(TableReport::new(name, &version));
        }
        Ok(reports)
    }
}
