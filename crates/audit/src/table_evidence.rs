//! The parts of tables that an export carries: the rows that were read, with their proofs.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::Digest;
use tailfold_runtime::{TableAccess, TableBinding, TableSource};
use tailfold_table::{EvidenceBuilder, Table, TableError, TableStore};

use crate::{AuditError, TableVersionReport, tables::TracedRead};

/// What the transactions of one frame read.
#[derive(Serialize, Deserialize)]
pub struct TableEvidence {
    /// The versions that the inputs with each mark have read.
    versions: BTreeSet<(Option<u64>, TableVersionReport)>,
    /// Omits the raw tables of the previous evidence.
    content: Bytes,
}

fn convert_error(error: TableError) -> AuditError {
    AuditError::InvalidExport(format!("the evidence of a table is invalid: {error}"))
}

#[derive(Default)]
pub struct EvidenceWriter {
    previous_raw_digests: BTreeSet<Digest>,
    /// Of all evidence so far.
    pub versions: BTreeSet<TableVersionReport>,
}

impl EvidenceWriter {
    pub fn build_evidence(
        &mut self,
        reads: &[TracedRead],
    ) -> Result<Option<TableEvidence>, AuditError> {
        if reads.is_empty() {
            return Ok(None);
        }
        let (mut builder, mut raw_digests) = (EvidenceBuilder::default(), BTreeSet::new());
        for TracedRead { read, .. } in reads {
            let digest = read.table.get_version();
            match &read.access {
                TableAccess::Lookup { key, .. } => builder.add_lookup(&read.table, key),
                TableAccess::Raw { .. }
                    if raw_digests.insert(digest)
                        && !self.previous_raw_digests.contains(&digest) =>
                {
                    builder.add_raw(&read.table)
                }
                TableAccess::Raw { .. } => Ok(()),
            }
            .map_err(convert_error)?;
        }
        self.previous_raw_digests = raw_digests;
        let versions =
            BTreeSet::from_iter(reads.iter().map(|read| (read.set_id, read.describe_version())));
        self.versions.extend(versions.iter().map(|(_, version)| version.clone()));
        Ok(Some(TableEvidence {
            versions,
            content: builder.encode().map_err(convert_error)?.into(),
        }))
    }
}

/// Answers only the reads that one [`TableEvidence`] proves.
#[derive(Default)]
pub struct ProvenTables {
    tables: BTreeMap<Option<u64>, BTreeMap<String, Table>>,
    _store: TableStore,
}

impl ProvenTables {
    /// Returns the tables of `evidence`, which follows that of `self`, and adds to `versions`.
    pub fn read_successor(
        &self,
        evidence: TableEvidence,
        versions: &mut BTreeSet<TableVersionReport>,
    ) -> Result<Self, AuditError> {
        let store = TableStore::from_evidence(&evidence.content).map_err(convert_error)?;
        let raw_tables = self
            .tables
            .values()
            .flat_map(BTreeMap::values)
            .filter(|table| table.get_bytes().is_ok());
        let raw_tables = BTreeMap::from_iter(raw_tables.map(|table| (table.get_version(), table)));
        let mut tables = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (set_id, version) in evidence.versions {
            let table = raw_tables
                .get(&version.digest)
                .map_or_else(|| store.open(version.digest), |raw| (*raw).clone());
            tables.entry(set_id).or_default().insert(version.table.clone(), table);
            versions.insert(version);
        }
        Ok(Self { tables, _store: store })
    }
}

impl TableSource for ProvenTables {
    fn find_table(&self, table_version: Option<u64>, name: &str) -> TableBinding {
        let table = self.tables.get(&table_version).and_then(|tables| tables.get(name));
        table.cloned().map_or(TableBinding::NotLoaded, TableBinding::Found)
    }
}
