//! Runs the check on generated pairs of state types, and compares its verdict with one that knows the types.
//!
//! A type acts as a module: it imports any JSON as leniently as it can, and exports its sets and maps in an
//! order that each instance's seed selects.

use proptest::{collection::vec, prelude::*, sample::Index};
use serde_json::{Map, Value, json};
use tailfold_protocol::{deployment::Deployment, release::AllowedChanges};

use super::{
    LossCheck, StateLoss, View,
    check::{Check, Exports, Modules, Side},
    json::compute_hash,
};
use crate::RuntimeError;

/// The field that `query` shows and no export has.
const OMITTED_FIELD: &str = "omitted";

#[derive(Clone, Debug)]
enum Type {
    Integer {
        default: u8,
    },
    Text,
    Optional(Box<Self>),
    Struct(Vec<(String, Self)>),
    /// Externally tagged. An unknown variant becomes the first one.
    Enum(Vec<(String, Self)>),
    Tuple(Vec<Self>),
    Collection(Collection, Box<Self>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Collection {
    List,
    SortedList,
    ReversedList,
    TruncatedList,
    HashSet,
    HashMap,
    /// Drops the entry `k0`.
    FilteredMap,
}

const MAPS: [Collection; 2] = [Collection::HashMap, Collection::FilteredMap];

fn generate_type() -> impl Strategy<Value = Type> {
    let add_names = |types: Vec<Type>| {
        types.into_iter().enumerate().map(|(index, field)| (format!("f{index}"), field)).collect()
    };
    let scalar =
        prop_oneof![(0..2u8).prop_map(|default| Type::Integer { default }), Just(Type::Text)];
    let nested = scalar.prop_recursive(4, 16, 3, move |inner| {
        let kinds = [Collection::List, Collection::HashSet, Collection::HashMap];
        prop_oneof![
            1 => inner.clone().prop_map(|inner| Type::Optional(inner.into())),
            2 => vec(inner.clone(), 1..4).prop_map(add_names).prop_map(Type::Struct),
            1 => vec(inner.clone(), 2..4).prop_map(add_names).prop_map(Type::Enum),
            1 => vec(inner.clone(), 2..4).prop_map(Type::Tuple),
            4 => (0..3usize, inner).prop_map(move |(kind, inner)| Type::Collection(kinds[kind], inner.into())),
        ]
    });
    vec(nested, 1..4).prop_map(add_names).prop_map(Type::Struct)
}

impl Type {
    /// Returns the initial value, or with `seed` an arbitrary one. Few scalars exist, so that many coincide.
    fn build_value(&self, seed: Option<u64>) -> Value {
        let select = |count: usize| seed.map(|seed| (seed % count as u64) as usize);
        let build_child = |child: &Self, index: usize| {
            child.build_value(seed.map(|seed| compute_hash((seed, index))))
        };
        match self {
            Self::Integer { default } => json!(select(3).unwrap_or(*default as usize)),
            Self::Text => json!(["", "0", "a"][select(3).unwrap_or(0)]),
            Self::Optional(inner) if select(3) > Some(0) => build_child(inner, 0),
            Self::Optional(_) => Value::Null,
            Self::Struct(fields) => (fields.iter().enumerate())
                .map(|(index, (name, field))| (name.clone(), build_child(field, index)))
                .collect(),
            Self::Enum(variants) => {
                let (name, variant) = &variants[select(variants.len()).unwrap_or(0)];
                json!({name: build_child(variant, 0)})
            }
            Self::Tuple(fields) => {
                fields.iter().enumerate().map(|(index, field)| build_child(field, index)).collect()
            }
            Self::Collection(kind, inner) => {
                let items = (0..select(5).unwrap_or(0))
                    .map(|index| (format!("k{index}"), build_child(inner, index)));
                match MAPS.contains(kind) {
                    true => items.collect(),
                    false => self.import_value(Some(&items.map(|(_, item)| item).collect())),
                }
            }
        }
    }

    /// Returns a value whose sets are sorted.
    fn import_value(&self, value: Option<&Value>) -> Value {
        match (self, value) {
            (Self::Integer { .. }, Some(value @ Value::Number(_)))
            | (Self::Text, Some(value @ Value::String(_))) => value.clone(),
            (Self::Text, Some(Value::Number(number))) => json!(number.to_string()),
            (Self::Optional(inner), Some(value)) if !value.is_null() => {
                inner.import_value(Some(value))
            }
            (Self::Struct(fields), Some(Value::Object(members))) => fields
                .iter()
                .map(|(name, field)| (name.clone(), field.import_value(members.get(name))))
                .collect(),
            (Self::Enum(variants), Some(Value::Object(members))) => {
                let known = variants.iter().find(|(name, _)| members.contains_key(name));
                let (name, variant) = known.unwrap_or(&variants[0]);
                json!({name: variant.import_value(members.values().next())})
            }
            (Self::Tuple(fields), Some(Value::Array(items))) => fields
                .iter()
                .enumerate()
                .map(|(index, field)| field.import_value(items.get(index)))
                .collect(),
            (Self::Collection(kind, inner), Some(Value::Object(members)))
                if MAPS.contains(kind) =>
            {
                (members.iter())
                    .filter(|(key, _)| *kind == Collection::HashMap || *key != "k0")
                    .map(|(key, member)| (key.clone(), inner.import_value(Some(member))))
                    .collect()
            }
            (Self::Collection(kind, inner), Some(Value::Array(items))) if !MAPS.contains(kind) => {
                let mut items =
                    Vec::from_iter(items.iter().map(|item| inner.import_value(Some(item))));
                match kind {
                    Collection::ReversedList => items.reverse(),
                    Collection::TruncatedList => items.truncate(2),
                    Collection::SortedList | Collection::HashSet => {
                        items.sort_by_cached_key(Value::to_string)
                    }
                    _ => {}
                }
                items.dedup_by(|left, right| *kind == Collection::HashSet && left == right);
                items.into()
            }
            _ => self.build_value(None),
        }
    }

    /// Returns the type of the member `name`, or of the element `index`.
    fn get_child(&self, name: &str, index: usize) -> &Self {
        const OMITTED_TYPE: &Type = &Type::Integer { default: 0 };
        match self {
            Self::Optional(inner) => inner.get_child(name, index),
            Self::Struct(fields) | Self::Enum(fields) => fields
                .iter()
                .find(|(other, _)| other == name)
                .map_or(OMITTED_TYPE, |(_, field)| field),
            Self::Tuple(fields) => &fields[index],
            Self::Collection(_, inner) => inner,
            Self::Integer { .. } | Self::Text => unreachable!("a scalar has no child"),
        }
    }

    /// Returns the greatest number of sets on one path. Rust cannot put a hash set into a set.
    fn count_nested_sets(&self) -> usize {
        match self {
            Self::Integer { .. } | Self::Text => 0,
            Self::Optional(inner) => inner.count_nested_sets(),
            Self::Struct(fields) | Self::Enum(fields) => {
                fields.iter().map(|(_, field)| field.count_nested_sets()).fold(0, usize::max)
            }
            Self::Tuple(fields) => fields.iter().map(Self::count_nested_sets).fold(0, usize::max),
            Self::Collection(kind, inner) => {
                inner.count_nested_sets() + usize::from(*kind == Collection::HashSet)
            }
        }
    }

    fn remove_options(&self) -> &Self {
        if let Self::Optional(inner) = self { inner.remove_options() } else { self }
    }

    fn encode_value(&self, value: &Value, seed: u64) -> String {
        let (mut items, brackets): (Vec<_>, _) = match value {
            Value::Object(members) => {
                let encode_member = |(name, member): (&String, _)| {
                    format!("{name:?}:{}", self.get_child(name, 0).encode_value(member, seed))
                };
                (members.iter().map(encode_member).collect(), ["{", "}"])
            }
            Value::Array(items) => {
                let encode_item = |(index, item)| {
                    self.get_child("", index).encode_value(item, compute_hash((seed, index)))
                };
                (items.iter().enumerate().map(encode_item).collect(), ["[", "]"])
            }
            scalar => return scalar.to_string(),
        };
        if matches!(self.remove_options(), Self::Collection(kind, _) if *kind == Collection::HashSet || MAPS.contains(kind))
        {
            items.sort_by_cached_key(|item| compute_hash((seed, item)));
        }
        brackets.join(&items.join(","))
    }

    /// Applies the change `choice` to the type that `route` leads to. Change 0 only adds a field.
    fn change_type(&mut self, route: &[Index], choice: usize) {
        if let Some((step, rest)) = route.split_first() {
            match self {
                Self::Optional(inner) | Self::Collection(_, inner) => {
                    return inner.change_type(rest, choice);
                }
                Self::Struct(fields) | Self::Enum(fields) => {
                    return step.get_mut(fields).1.change_type(rest, choice);
                }
                Self::Tuple(fields) => return step.get_mut(fields).change_type(rest, choice),
                Self::Integer { .. } | Self::Text => {}
            }
        }
        let kinds = [
            Collection::SortedList,
            Collection::ReversedList,
            Collection::TruncatedList,
            Collection::HashSet,
            Collection::List,
        ];
        match (&mut *self, choice) {
            (Self::Struct(fields), 0) => {
                fields.push((format!("added{}", fields.len()), Self::Integer { default: 0 }))
            }
            (_, 0) => {}
            (Self::Struct(fields) | Self::Enum(fields), 1..=3) if fields.len() > 1 => {
                _ = fields.pop()
            }
            (Self::Struct(fields) | Self::Enum(fields), 1..=5) => fields[0].0 += "-renamed",
            (Self::Tuple(fields), 1..=3) => fields.reverse(),
            (Self::Tuple(_), 4..=5) => {
                *self =
                    Self::Collection(Collection::SortedList, Self::Integer { default: 0 }.into())
            }
            (Self::Collection(kind, _), 1..=5) => {
                *kind =
                    if MAPS.contains(kind) { Collection::FilteredMap } else { kinds[choice - 1] }
            }
            (Self::Integer { .. }, 1..=5) => *self = Self::Text,
            _ => *self = Self::Integer { default: 0 },
        }
    }
}

fn is_zero(value: &Value) -> bool {
    match value {
        Value::Object(members) => members.values().all(is_zero),
        Value::Array(items) => items.iter().all(is_zero),
        scalar => [json!(0), json!(""), Value::Null].contains(scalar),
    }
}

/// How the source imports a state.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Import {
    Reads,
    Fails,
    /// Ignores the text, as if it computed every value again.
    Recomputes,
}

#[derive(Clone, Debug)]
struct Case {
    types: [Type; 2],
    state: Value,
    omitted_value: u8,
    import: Import,
    is_rollback: bool,
    seed: u64,
}

struct Instance {
    side: Side,
    state: Value,
    omitted_value: u8,
    seed: u64,
}

impl Modules for Case {
    type Instance = Instance;

    fn create_instance(&mut self, side: Side) -> Result<Instance, RuntimeError> {
        self.seed = compute_hash(self.seed);
        let state = self.types[side as usize].build_value(None);
        Ok(Instance { side, state, omitted_value: 0, seed: self.seed })
    }

    fn import_into_source(&mut self, text: &[u8]) -> Result<Option<Instance>, RuntimeError> {
        let text: Value = serde_json::from_slice(text).expect("a probe is JSON");
        let state = match self.import {
            Import::Fails => return Ok(None),
            // Nothing can be computed from a state without any input.
            Import::Recomputes
                if self.types[1].import_value(Some(&text)) != self.types[1].build_value(None) =>
            {
                self.state.clone()
            }
            _ => self.types[0].import_value(Some(&text)),
        };
        Ok(Some(Instance { state, ..self.create_instance(Side::Source)? }))
    }

    fn read_view(
        &mut self,
        instance: &mut Instance,
        view: View,
    ) -> Result<Option<Vec<u8>>, RuntimeError> {
        let mut state = instance.state.clone();
        if view == View::Query && state.is_object() {
            state[OMITTED_FIELD] = instance.omitted_value.into();
        }
        Ok(Some(self.types[instance.side as usize].encode_value(&state, instance.seed).into()))
    }
}

impl Case {
    /// Returns the verdict of the check, and the state after the migration.
    fn migrate_state(&self, paths: &[String]) -> (StateLoss, Value) {
        let modules = &mut self.clone();
        let (state, omitted_value) = (self.state.clone(), self.omitted_value);
        let mut instance =
            Instance { state, omitted_value, ..modules.create_instance(Side::Source).unwrap() };
        let before = modules.read_view(&mut instance, View::Export).unwrap().unwrap();
        let state = self.types[1].import_value(Some(&serde_json::from_slice(&before).unwrap()));
        let mut imported = Instance { state, ..modules.create_instance(Side::Target).unwrap() };
        let after = modules.read_view(&mut imported, View::Export).unwrap().unwrap();
        let allowed_changes = AllowedChanges::parse(paths).unwrap();
        let deployment =
            &Deployment { allowed_changes, is_rollback: self.is_rollback, ..Default::default() };
        let exports = Exports { before: &before, after: &after };
        let loss = Check { modules, deployment }.find_loss(
            [&mut instance, &mut imported],
            exports,
            LossCheck::Run,
        );
        (loss.unwrap(), serde_json::from_slice(&after).unwrap())
    }

    /// Returns whether `new` keeps every part of `old`, which has `old_type`, outside of `paths`.
    fn is_kept(
        &self,
        old_type: &Type,
        old: &Value,
        new: Option<&Value>,
        paths: &[&[String]],
    ) -> bool {
        let is_child_kept = |token: &str, index, old, new| {
            let paths = Vec::from_iter(
                paths
                    .iter()
                    .filter(|path| path[0] == "*" || path[0] == token)
                    .map(|path| &path[1..]),
            );
            self.is_kept(old_type.get_child(token, index), old, new, &paths)
        };
        if paths.iter().any(|path| path.is_empty()) {
            return true;
        }
        match (old, new) {
            (Value::Object(old), Some(Value::Object(new))) => old.iter().all(|(name, member)| {
                is_child_kept(name, 0, member, new.get(name))
                    || self.is_default_removed(old_type, name, member, new)
            }),
            (Value::Array(old), Some(Value::Array(new)))
                if matches!(
                    old_type.remove_options(),
                    Type::Collection(Collection::HashSet, _)
                ) =>
            {
                // The order of a set is no value, so only a path with `*` selects its elements.
                let is_present =
                    |item| new.iter().any(|other| is_child_kept("*", 0, item, Some(other)));
                old.iter().all(|item| {
                    is_child_kept("*", 0, item, None)
                        || (old.len() == new.len() && is_present(item))
                })
            }
            (Value::Array(old), Some(Value::Array(new))) => {
                let is_declared = |index: usize| {
                    paths.iter().any(|path| path == &["*"] || path == &[index.to_string()])
                };
                (old.len()..new.len()).all(is_declared)
                    && old.iter().enumerate().all(|(index, item)| {
                        is_child_kept(&index.to_string(), index, item, new.get(index))
                    })
            }
            _ => Some(old) == new,
        }
    }

    /// Returns whether the manual lets the member `name` of a value of `old_type` be absent from `new`.
    fn is_default_removed(
        &self,
        old_type: &Type,
        name: &str,
        member: &Value,
        new: &Map<String, Value>,
    ) -> bool {
        let is_default = *member == old_type.get_child(name, 0).build_value(None);
        let is_restored = match old_type.remove_options() {
            Type::Collection(..) => is_zero(member) && self.import == Import::Recomputes,
            // A variant is absent only from an object that has no name, or that a struct has replaced.
            Type::Enum(_) => false,
            _ => is_default || (is_zero(member) && self.import == Import::Recomputes),
        };
        let is_unused =
            matches!(old_type.remove_options(), Type::Struct(_)) && is_default && is_zero(member);
        !new.contains_key(name) && (is_unused || (self.is_rollback && is_restored))
    }

    fn is_migration_harmless(&self, after: &Value, paths: &[String]) -> bool {
        let paths = AllowedChanges::parse(paths).unwrap();
        let is_omission_declared = |path: &Vec<String>| {
            path.is_empty() || path[..] == [OMITTED_FIELD] || path[..] == ["*"]
        };
        let export_paths = paths.list_export_paths();
        (self.omitted_value == 0 || paths.list_query_paths().iter().any(is_omission_declared))
            && self.is_kept(
                &self.types[0],
                &self.state,
                Some(after),
                &Vec::from_iter(export_paths.iter().map(Vec::as_slice)),
            )
    }
}

/// The target's type is the source's after one to three changes from `choices`.
fn generate_case(choices: std::ops::Range<usize>) -> impl Strategy<Value = Case> {
    let changes = vec((vec(any::<Index>(), 0..5), choices), 1..4);
    let import = prop_oneof![2 => Just(Import::Reads), 1 => Just(Import::Fails), 1 => Just(Import::Recomputes)];
    (generate_type(), changes, any::<u64>(), 0..8u8, import, any::<bool>()).prop_map(
        |(source, changes, seed, omission, import, is_rollback)| {
            let mut target = source.clone();
            changes.iter().for_each(|(route, choice)| target.change_type(route, *choice));
            let (state, omitted_value) = (source.build_value(Some(seed)), u8::from(omission == 7));
            Case { types: [source, target], state, omitted_value, import, is_rollback, seed }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases.max(3000), max_global_rejects: u32::MAX, failure_persistence: None, ..ProptestConfig::default() })]

    /// Declares no path, then all required ones but one, and then all.
    #[test]
    fn no_undeclared_change_passes(case in generate_case(0..7), omitted_path: Index) {
        let (loss, after) = case.migrate_state(&[]);
        if loss.is_empty() {
            prop_assert!(case.is_migration_harmless(&after, &[]), "after={after}");
            return Ok(());
        }
        let mut paths = loss.paths.list_declarations();
        let remaining = case.migrate_state(&paths).0;
        prop_assert!(remaining.is_empty(), "paths={paths:?} do not cover {remaining:?}");
        paths.remove(omitted_path.index(paths.len()));
        if case.migrate_state(&paths).0.is_empty() {
            prop_assert!(case.is_migration_harmless(&after, &paths), "paths={paths:?}, after={after}");
        }
    }

    #[test]
    fn an_added_field_and_its_rollback_need_no_declaration(case in generate_case(0..1)) {
        prop_assume!(case.types[0].count_nested_sets() < 2);
        let case = Case { import: Import::Reads, omitted_value: 0, ..case };
        let (loss, after) = case.migrate_state(&[]);
        prop_assert!(loss.is_empty(), "{loss:?}");
        let [old_type, new_type] = case.types.clone();
        let state = new_type.import_value(Some(&after));
        let loss = Case { types: [new_type, old_type], state, is_rollback: true, ..case }.migrate_state(&[]).0;
        prop_assert!(loss.is_empty(), "{loss:?}");
    }
}
