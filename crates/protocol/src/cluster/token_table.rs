//! The tokens of the cluster map, by hash and by name.

use std::{collections::BTreeMap, fmt, ops::Deref};

use serde::{Deserialize, Serialize, Serializer, ser::SerializeMap};

use crate::{Digest, access::Grant, shared_map::SharedMap};

/// Is encoded as a map from token hash to grant.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "BTreeMap<Digest, Grant>")]
pub struct TokenTable {
    grants: SharedMap<Digest, Grant>,
    hashes_by_name: SharedMap<String, Digest>,
}

impl TokenTable {
    pub fn find_by_name(&self, name: &str) -> Option<(Digest, &Grant)> {
        let hash = self.hashes_by_name.get(name)?;
        Some((*hash, self.grants.get(hash)?))
    }

    pub fn insert(&mut self, hash: Digest, grant: Grant) {
        self.remove(&hash);
        self.hashes_by_name.insert(grant.name.clone(), hash);
        self.grants.insert(hash, grant);
    }

    pub fn remove(&mut self, hash: &Digest) -> Option<Grant> {
        let grant = self.grants.remove(hash)?;
        // One update can give the name to another token before it removes this one.
        if self.hashes_by_name.get(&grant.name) == Some(hash) {
            self.hashes_by_name.remove(&grant.name);
        }
        Some(grant)
    }

    /// Returns whether a token of `earlier` is absent from this table.
    pub fn has_lost_token(&self, earlier: &Self) -> bool {
        self.list_changes(earlier).any(|(_, grant)| grant.is_none())
    }
}

impl Deref for TokenTable {
    type Target = SharedMap<Digest, Grant>;

    fn deref(&self) -> &Self::Target {
        &self.grants
    }
}

impl From<BTreeMap<Digest, Grant>> for TokenTable {
    fn from(grants: BTreeMap<Digest, Grant>) -> Self {
        let mut table = Self::default();
        grants.into_iter().for_each(|(hash, grant)| table.insert(hash, grant));
        table
    }
}

impl Serialize for TokenTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len()))?;
        self.iter().try_for_each(|(hash, grant)| map.serialize_entry(hash, grant))?;
        map.end()
    }
}

impl fmt::Debug for TokenTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.grants.fmt(formatter)
    }
}
