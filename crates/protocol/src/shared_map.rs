//! A map whose clones share their unchanged pages, so that cloning it, changing an entry and listing
//! the differences between two versions take no time in proportion to its length.

use std::{
    borrow::Borrow,
    collections::BTreeMap,
    fmt,
    sync::{Arc, OnceLock},
};

use serde::Serialize;

use crate::{Digest, codec::encode_value};

/// Selects the page of a key. The map iterates in key order if the page number ascends with the key.
pub trait PageKey: Ord {
    fn get_page_number(&self) -> u32;
}

impl PageKey for Digest {
    fn get_page_number(&self) -> u32 {
        self.0[0].into()
    }
}

impl PageKey for u32 {
    fn get_page_number(&self) -> u32 {
        self / 128
    }
}

impl PageKey for str {
    fn get_page_number(&self) -> u32 {
        (xxhash_rust::xxh3::xxh3_64(self.as_bytes()) % 256) as u32
    }
}

impl PageKey for String {
    fn get_page_number(&self) -> u32 {
        self.as_str().get_page_number()
    }
}

#[derive(Clone)]
struct Page<K, V> {
    /// Is not empty.
    entries: BTreeMap<K, V>,
    /// Compares pages that were decoded separately, and so are equal without being shared.
    digest: OnceLock<blake3::Hash>,
}

impl<K: Serialize, V: Serialize> Page<K, V> {
    fn has_same_entries(&self, other: &Self) -> bool {
        let get_digest =
            |page: &Self| *page.digest.get_or_init(|| blake3::hash(&encode_value(&page.entries)));
        std::ptr::eq(self, other) || get_digest(self) == get_digest(other)
    }
}

#[derive(Clone)]
pub struct SharedMap<K, V> {
    pages: Arc<BTreeMap<u32, Arc<Page<K, V>>>>,
    len: usize,
}

impl<K, V> Default for SharedMap<K, V> {
    fn default() -> Self {
        Self { pages: Arc::default(), len: 0 }
    }
}

impl<K: PageKey + Clone, V: Clone> SharedMap<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get<Q: PageKey + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.pages.get(&key.get_page_number())?.entries.get(key)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.pages.values().flat_map(|page| &page.entries)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    /// Copies the page of `key` if it is shared.
    fn get_entries_mut(&mut self, key: &K) -> &mut BTreeMap<K, V> {
        let create_page = || Arc::new(Page { entries: BTreeMap::new(), digest: OnceLock::new() });
        let page = Arc::make_mut(&mut self.pages).entry(key.get_page_number());
        let page = Arc::make_mut(page.or_insert_with(create_page));
        page.digest.take();
        &mut page.entries
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.get(key)?;
        self.get_entries_mut(key).get_mut(key)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let previous = self.get_entries_mut(&key).insert(key, value);
        self.len += usize::from(previous.is_none());
        previous
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.get(key)?;
        self.len -= 1;
        let entries = self.get_entries_mut(key);
        let previous = entries.remove(key);
        if entries.is_empty() {
            Arc::make_mut(&mut self.pages).remove(&key.get_page_number());
        }
        previous
    }
}

impl<K: PageKey + Clone + Serialize, V: Clone + PartialEq + Serialize> SharedMap<K, V> {
    /// Lists each key whose value differs in `earlier`, with its value in this map.
    pub fn list_changes<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (&'a K, Option<&'a V>)> {
        let page_count = if Arc::ptr_eq(&self.pages, &earlier.pages) { 0 } else { usize::MAX };
        let pages = join_entries(self.pages.iter(), earlier.pages.iter()).take(page_count);
        let changed_pages = pages.filter(|(_, page, other)| {
            page.zip(*other).is_none_or(|(page, other)| !page.has_same_entries(other))
        });
        let list_entries =
            |page: Option<&'a Arc<Page<K, V>>>| page.into_iter().flat_map(|page| &page.entries);
        changed_pages
            .flat_map(move |(_, page, other)| join_entries(list_entries(page), list_entries(other)))
            .filter_map(|(key, value, other)| (value != other).then_some((key, value)))
    }
}

/// Lists each key of two sorted sequences, with its value in each.
fn join_entries<K: Ord + Copy, V>(
    first: impl Iterator<Item = (K, V)>,
    second: impl Iterator<Item = (K, V)>,
) -> impl Iterator<Item = (K, Option<V>, Option<V>)> {
    let (mut first, mut second) = (first.peekable(), second.peekable());
    std::iter::from_fn(move || {
        let key = [first.peek(), second.peek()].into_iter().flatten().map(|(key, _)| *key).min()?;
        let has_key = |(other, _): &(K, V)| *other == key;
        let get_value = |(_, value)| value;
        Some((key, first.next_if(has_key).map(get_value), second.next_if(has_key).map(get_value)))
    })
}

impl<K: PageKey + Clone + Serialize, V: Clone + PartialEq + Serialize> PartialEq
    for SharedMap<K, V>
{
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.list_changes(other).next().is_none()
    }
}

impl<K: PageKey + Clone + Serialize, V: Clone + Eq + Serialize> Eq for SharedMap<K, V> {}

impl<K: PageKey + Clone + fmt::Debug, V: Clone + fmt::Debug> fmt::Debug for SharedMap<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local!(static VISIT_COUNT: Cell<usize> = const { Cell::new(0) });

    /// Counts its clones and comparisons.
    #[derive(Debug, Serialize)]
    struct CountedValue(u32);

    impl Clone for CountedValue {
        fn clone(&self) -> Self {
            VISIT_COUNT.set(VISIT_COUNT.get() + 1);
            Self(self.0)
        }
    }

    impl PartialEq for CountedValue {
        fn eq(&self, other: &Self) -> bool {
            VISIT_COUNT.set(VISIT_COUNT.get() + 1);
            self.0 == other.0
        }
    }

    #[test]
    fn changing_and_comparing_visit_only_the_changed_pages() {
        let [original, separate_copy] = [(); 2].map(|()| {
            let mut map = SharedMap::default();
            for key in 0..=40_064u32 {
                map.insert(key, CountedValue(key));
            }
            map
        });
        let mut changed = original.clone();
        changed.get_mut(&700).unwrap().0 = 1;
        changed.insert(90_000, CountedValue(2));
        changed.remove(&40_064);
        for earlier in [&original, &separate_copy] {
            let changes =
                changed.list_changes(earlier).map(|(key, value)| (*key, value.map(|x| x.0)));
            assert_eq!(
                Vec::from_iter(changes),
                [(700, Some(1)), (40_064, None), (90_000, Some(2))]
            );
        }
        assert!(original == separate_copy && original != changed);
        assert!(VISIT_COUNT.get() < 1000, "visit_count={}", VISIT_COUNT.get());
    }
}
