//! A value for each application.

use tailfold_protocol::AppId;

/// Application ids are dense, so this is a vector that grows on demand.
#[derive(Default)]
pub struct ApplicationTable<T>(Vec<T>);

impl<T: Copy + Default> ApplicationTable<T> {
    #[inline]
    pub fn get(&self, app: AppId) -> T {
        self.0.get(app.0 as usize).copied().unwrap_or_default()
    }

    #[inline]
    pub fn get_mut(&mut self, app: AppId) -> &mut T {
        if self.0.len() <= app.0 as usize {
            self.0.resize(app.0 as usize + 1, T::default());
        }
        &mut self.0[app.0 as usize]
    }

    pub fn list_applications(&self) -> impl Iterator<Item = AppId> {
        (0..self.0.len() as u32).map(AppId)
    }
}
