//! Generates the samples of a release: a `Deserializer` invents values until they cover every enum
//! variant and every `Some` that it meets.

use std::{any::type_name, collections::BTreeSet, fmt::Write};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use serde::{
    Deserialize, Serialize,
    de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor, value::Error},
};
use tailfold_protocol::{codec, version::FormatVersion};

/// The search for a type's samples ends after this many values without a new case.
const MAX_REDUNDANT_COUNT: usize = 20_000;
/// Below this depth, options and collections are empty.
const MAX_DEPTH: usize = 24;
static BYTES: [u8; 32] = *b"abcdefghijklmnopqrstuvwxyz012345";

/// The name of an enum or of an option's visitor, and a variant's index.
type Case = (&'static str, u32);

struct Generator {
    random: SmallRng,
    cases: Vec<Case>,
    depth: usize,
}

/// Yields `count` elements or entries.
struct Elements<'a> {
    generator: &'a mut Generator,
    count: usize,
}

macro_rules! generate_numbers {
    ($($method:ident),*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            // Each of these is also a format version.
            visitor.visit_u8(self.random.random_range(1..=4))
        }
    )*};
}

macro_rules! generate_tuples {
    ($($method:ident($($name:ident: $type:ty),*) => $count:expr),*) => {$(
        fn $method<V: Visitor<'static>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Error> {
            visitor.visit_seq(Elements { generator: self, count: $count })
        }
    )*};
}

impl Deserializer<'static> for &mut Generator {
    type Error = Error;

    generate_numbers!(deserialize_u8, deserialize_u16, deserialize_u32, deserialize_u64);
    generate_numbers!(deserialize_i8, deserialize_i16, deserialize_i32, deserialize_i64);
    generate_numbers!(deserialize_u128, deserialize_i128, deserialize_f32, deserialize_f64);
    generate_tuples! {
        deserialize_tuple(count: usize) => count,
        deserialize_tuple_struct(_name: &'static str, count: usize) => count,
        deserialize_struct(_name: &'static str, fields: &'static [&'static str]) => fields.len()
    }
    serde::forward_to_deserialize_any! {
        <V: Visitor<'static>> char unit unit_struct identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.random.random())
    }

    fn deserialize_str<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_str(["a", "b", "c"][self.random.random_range(0..3)])
    }

    fn deserialize_string<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let is_digest = type_name::<V::Value>().contains("32");
        let length = if is_digest { BYTES.len() } else { self.random.random_range(0..2) };
        visitor.visit_borrowed_bytes(&BYTES[..length])
    }

    /// A batch is such a buffer, and its items have samples of their own.
    fn deserialize_byte_buf<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(Vec::new())
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.depth > MAX_DEPTH || self.random.random_bool(0.2) {
            return visitor.visit_none();
        }
        self.cases.push((type_name::<V>(), 1));
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        _name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements { count: (self.depth <= MAX_DEPTH).into(), generator: self })
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Elements { count: (self.depth <= MAX_DEPTH).into(), generator: self })
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        // Every `Result` has the same name, so its type distinguishes the cases.
        let name = if name == "Result" { type_name::<V>() } else { name };
        self.cases.push((name, self.random.random_range(0..variants.len() as u32)));
        visitor.visit_enum(self)
    }
}

impl de::SeqAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(count) = self.count.checked_sub(1) else { return Ok(None) };
        (self.count, self.generator.depth) = (count, self.generator.depth + 1);
        let value = seed.deserialize(&mut *self.generator);
        self.generator.depth -= 1;
        value.map(Some)
    }
}

impl de::MapAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.generator)
    }
}

impl de::EnumAccess<'static> for &mut Generator {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let (_, index) = *self.cases.last().expect("`deserialize_enum` has drawn the variant");
        Ok((seed.deserialize(index.into_deserializer())?, self))
    }
}

impl de::VariantAccess<'static> for &mut Generator {
    type Error = Error;

    generate_tuples! {
        tuple_variant(count: usize) => count,
        struct_variant(fields: &'static [&'static str]) => fields.len()
    }

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }
}

/// The lines of a samples file.
#[derive(Default)]
pub struct SampleWriter {
    pub text: String,
    covered: BTreeSet<Case>,
}

impl SampleWriter {
    /// Adds at least one sample of `T`, and those that cover a case which no earlier one has.
    pub fn add_samples<T: Serialize + Deserialize<'static>>(&mut self, name: &str) {
        let mut generator =
            Generator { random: SmallRng::seed_from_u64(0), cases: Vec::new(), depth: 0 };
        let (start, mut redundant_count) = (self.text.len(), 0);
        while redundant_count < MAX_REDUNDANT_COUNT {
            redundant_count += 1;
            generator.cases.clear();
            let Ok(value) = T::deserialize(&mut generator) else { continue };
            let has_new_case = generator.cases.iter().any(|case| !self.covered.contains(case));
            let mut bytes = Vec::new();
            if (has_new_case || self.text.len() == start)
                && codec::encode_into_in(FormatVersion::LATEST, &value, &mut bytes).is_ok()
            {
                self.covered.extend(&generator.cases);
                let hex = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
                let json = serde_json::to_value(&value).unwrap_or_default();
                writeln!(self.text, "{name} {hex} {json}").unwrap();
                redundant_count = 0;
            }
        }
        assert!(self.text.len() > start, "no generated value is a valid {name}");
    }
}
