//! Gives a visitor the items of an array, an object or an enum.

use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor},
};
use serde_json::{Error, Result};

use super::decoder::Decoder;

/// The items after an opening bracket.
pub struct Items<'a, 'b> {
    decoder: &'b mut Decoder<'a>,
    is_first: bool,
}

impl<'a, 'b> Items<'a, 'b> {
    pub fn new(decoder: &'b mut Decoder<'a>) -> Self {
        Self { decoder, is_first: true }
    }

    /// Returns `false` at the closing bracket.
    fn begin_item(&mut self) -> Result<bool> {
        let scanner = &mut self.decoder.scanner;
        if matches!(scanner.peek_token(), Some(b']' | b'}')) {
            return Ok(false);
        }
        if !std::mem::take(&mut self.is_first) {
            scanner.expect_text(",")?;
        }
        Ok(true)
    }
}

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.begin_item()?.then(|| seed.deserialize(&mut *self.decoder)).transpose()
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.decoder.is_key = true;
        let key = self.next_element_seed(seed);
        self.decoder.is_key = false;
        key
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        self.decoder.scanner.expect_text(":")?;
        seed.deserialize(&mut *self.decoder)
    }
}

impl<'de> EnumAccess<'de> for &mut Decoder<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let variant = seed.deserialize(&mut *self)?;
        self.scanner.expect_text(":")?;
        Ok((variant, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Decoder<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Deserialize::deserialize(self)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_any(visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value> {
        self.deserialize_any(visitor)
    }
}
