//! The applications of the cluster map, by id and by name.

use std::{
    fmt,
    ops::{Index, IndexMut},
};

use serde::{Deserialize, Serialize, Serializer};

use super::Application;
use crate::{AppId, DeploymentId, DirectiveId, shared_map::SharedMap};

/// Represents an application that the token of the map's holder does not cover.
static HIDDEN_APPLICATION: Application = Application {
    table_set_id: 0,
    deleted_at: None,
    name: String::new(),
    latest_deployment: DeploymentId(0),
    latest_directive: DirectiveId(0),
    repeated_at: None,
};

/// Is indexed and encoded as a list by application id. Mutable access must not change a name.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<Application>")]
pub struct ApplicationList {
    len: u32,
    /// Lacks the hidden applications.
    visible: SharedMap<u32, Application>,
    ids_by_name: SharedMap<String, u32>,
}

impl ApplicationList {
    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, index: usize) -> Option<&Application> {
        (index < self.len()).then(|| &self[index])
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut Application> {
        self.visible.get_mut(&index.try_into().ok()?)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Application> + Clone {
        (0..self.len()).map(|index| &self[index])
    }

    pub fn push(&mut self, application: Application) {
        self.len += 1;
        self.set_entry(self.len - 1, Some(application).filter(|item| *item != HIDDEN_APPLICATION));
    }

    /// Applies the result of [`Self::list_changes`] for a list of length `len`.
    pub(crate) fn apply_changes(&mut self, len: u32, changes: Vec<(AppId, Option<Application>)>) {
        self.len = len;
        changes.into_iter().for_each(|(app, application)| self.set_entry(app.0, application));
    }

    fn set_entry(&mut self, id: u32, application: Option<Application>) {
        if let Some(previous) = self.visible.remove(&id)
            && self.ids_by_name.get(&previous.name) == Some(&id)
        {
            self.ids_by_name.remove(&previous.name);
        }
        if let Some(application) = application {
            self.ids_by_name.insert(application.name.clone(), id);
            self.visible.insert(id, application);
        }
    }

    pub(super) fn find_id(&self, name: &str) -> Option<AppId> {
        self.ids_by_name.get(name).copied().map(AppId)
    }

    pub(super) fn has_hidden_entries(&self) -> bool {
        self.visible.len() < self.len()
    }

    /// Hides every application except `app`.
    pub(super) fn hide_others(&mut self, app: Option<AppId>) {
        let all = std::mem::replace(self, Self { len: self.len, ..Self::default() });
        app.into_iter().for_each(|AppId(id)| self.set_entry(id, all.visible.get(&id).cloned()));
    }

    /// Lists each application that differs in `earlier`. `None` stands for a hidden or absent one.
    pub fn list_changes<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (AppId, Option<&'a Application>)> {
        self.visible.list_changes(&earlier.visible).map(|(id, entry)| (AppId(*id), entry))
    }
}

impl Index<usize> for ApplicationList {
    type Output = Application;

    fn index(&self, index: usize) -> &Application {
        assert!(index < self.len(), "application id {index} is not below len={}", self.len);
        self.visible.get(&(index as u32)).unwrap_or(&HIDDEN_APPLICATION)
    }
}

impl IndexMut<usize> for ApplicationList {
    fn index_mut(&mut self, index: usize) -> &mut Application {
        self.get_mut(index).expect("the application exists and is visible")
    }
}

impl From<Vec<Application>> for ApplicationList {
    fn from(applications: Vec<Application>) -> Self {
        let mut list = Self::default();
        applications.into_iter().for_each(|application| list.push(application));
        list
    }
}

impl Serialize for ApplicationList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl fmt::Debug for ApplicationList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}
