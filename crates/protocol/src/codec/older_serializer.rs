//! A postcard serializer that refuses the enum variants which an older version lacks.
//!
//! Every encoding in an older version passes through it, so neither a peer nor a replica of an
//! older release receives a variant that it cannot decode.

use serde::{Serialize, Serializer, ser};

use super::{BufferWriter, EncodeError, variant_counts::count_variants};
use crate::version::FormatVersion;

pub(super) fn encode_older_into<T: Serialize + ?Sized>(
    version: FormatVersion,
    value: &T,
    buffer: &mut Vec<u8>,
) -> Result<(), EncodeError> {
    let inner = postcard::Serializer { output: BufferWriter(buffer) };
    value.serialize(&mut OlderSerializer { version, inner })
}

struct OlderSerializer<'a> {
    version: FormatVersion,
    inner: postcard::Serializer<BufferWriter<'a>>,
}

impl OlderSerializer<'_> {
    #[inline]
    fn write_variant(&mut self, name: &str, index: u32, variant: &str) -> Result<(), EncodeError> {
        if index >= count_variants(self.version, name) {
            return Err(EncodeError(format!("{name}::{variant}")));
        }
        self.serialize_u32(index)
    }
}

macro_rules! forward_primitives {
    ($($method:ident($type:ty)),*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Result<(), EncodeError> {
            self.inner.$method(value).map_err(ser::Error::custom)
        }
    )*};
}

impl Serializer for &mut OlderSerializer<'_> {
    type Ok = ();
    type Error = EncodeError;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    forward_primitives! {
        serialize_bool(bool), serialize_char(char), serialize_str(&str), serialize_bytes(&[u8]),
        serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64),
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64),
        serialize_i128(i128), serialize_u128(u128), serialize_f32(f32), serialize_f64(f64),
        serialize_unit_struct(&'static str)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_unit(self) -> Result<(), EncodeError> {
        Ok(())
    }

    fn serialize_none(self) -> Result<(), EncodeError> {
        self.serialize_bool(false)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), EncodeError> {
        (true, value).serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _name: &str,
        value: &T,
    ) -> Result<(), EncodeError> {
        value.serialize(self)
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Self, EncodeError> {
        self.inner.serialize_seq(length).map_err(<EncodeError as ser::Error>::custom)?;
        Ok(self)
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Self, EncodeError> {
        self.serialize_seq(length)
    }

    fn serialize_tuple(self, _length: usize) -> Result<Self, EncodeError> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _name: &str, _length: usize) -> Result<Self, EncodeError> {
        Ok(self)
    }

    fn serialize_struct(self, _name: &str, _length: usize) -> Result<Self, EncodeError> {
        Ok(self)
    }

    fn serialize_unit_variant(
        self,
        name: &str,
        index: u32,
        variant: &str,
    ) -> Result<(), EncodeError> {
        self.write_variant(name, index, variant)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &str,
        index: u32,
        variant: &str,
        value: &T,
    ) -> Result<(), EncodeError> {
        self.write_variant(name, index, variant)?;
        value.serialize(self)
    }

    fn serialize_tuple_variant(
        self,
        name: &str,
        index: u32,
        variant: &str,
        _length: usize,
    ) -> Result<Self, EncodeError> {
        self.write_variant(name, index, variant).map(|()| self)
    }

    fn serialize_struct_variant(
        self,
        name: &str,
        index: u32,
        variant: &str,
        _length: usize,
    ) -> Result<Self, EncodeError> {
        self.write_variant(name, index, variant).map(|()| self)
    }
}

/// Postcard concatenates the elements of every compound type.
macro_rules! implement_compound {
    ($trait:ident: $($method:ident($($key:ty)?)),*) => {
        impl ser::$trait for &mut OlderSerializer<'_> {
            type Ok = ();
            type Error = EncodeError;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(
                &mut self,
                $(_key: $key,)?
                value: &T,
            ) -> Result<(), EncodeError> {
                value.serialize(&mut **self)
            })*

            fn end(self) -> Result<(), EncodeError> {
                Ok(())
            }
        }
    };
}

implement_compound!(SerializeSeq: serialize_element());
implement_compound!(SerializeTuple: serialize_element());
implement_compound!(SerializeTupleStruct: serialize_field());
implement_compound!(SerializeTupleVariant: serialize_field());
implement_compound!(SerializeMap: serialize_key(), serialize_value());
implement_compound!(SerializeStruct: serialize_field(&'static str));
implement_compound!(SerializeStructVariant: serialize_field(&'static str));
