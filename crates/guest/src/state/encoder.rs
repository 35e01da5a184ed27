//! Serializes a state.

use std::io::{self, Write};

use serde::{Serialize, Serializer, ser};
use serde_json::{Error, Result};

use super::{FLOAT_PREFIX, MARKER, NUMBER_NAME, Purpose, RAW_VALUE_NAME, SOME_PREFIX};

const CHUNK_BYTES: usize = 8 << 10;

pub struct Encoder<'a> {
    write_chunk: &'a mut dyn FnMut(&[u8]),
    purpose: Purpose,
    buffer: Vec<u8>,
    /// The number of enclosing map keys. A key stays in `buffer` until it is quoted.
    key_depth: u32,
    /// The number of `Some` around the value that comes next.
    some_count: u32,
    /// Whether the innermost container has no item yet.
    is_first_item: bool,
    /// Whether the next string is JSON text.
    is_raw: bool,
}

impl Write for Encoder<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.some_count = 0;
        if self.buffer.len() + bytes.len() > CHUNK_BYTES && self.key_depth == 0 {
            self.flush_buffer();
            (self.write_chunk)(bytes);
        } else {
            self.buffer.extend_from_slice(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<'a> Encoder<'a> {
    pub fn new(purpose: Purpose, write_chunk: &'a mut dyn FnMut(&[u8])) -> Self {
        let buffer = Vec::new();
        Self {
            write_chunk,
            purpose,
            buffer,
            key_depth: 0,
            some_count: 0,
            is_first_item: true,
            is_raw: false,
        }
    }

    pub fn flush_buffer(&mut self) {
        (self.write_chunk)(&self.buffer);
        self.buffer.clear();
    }

    fn write_text(&mut self, text: &str) -> Result<()> {
        self.write_all(text.as_bytes()).map_err(Error::io)
    }

    fn write_marker(&mut self) {
        self.buffer.extend((self.purpose == Purpose::Migration).then_some(MARKER));
    }

    fn write_marked_value(&mut self, prefix: &str, value: impl Serialize) -> Result<()> {
        self.write_marker();
        self.write_text(prefix)?;
        value.serialize(&mut *self)?;
        self.write_text("}")
    }

    fn write_separator(&mut self) {
        if self.buffer.len() >= CHUNK_BYTES && self.key_depth == 0 {
            self.flush_buffer();
        }
        if !std::mem::take(&mut self.is_first_item) {
            self.buffer.push(b',');
        }
    }

    fn write_field_name(&mut self, name: &str) -> Result<()> {
        if !self.is_raw {
            self.write_separator();
            self.serialize_str(name)?;
            self.buffer.push(b':');
        }
        Ok(())
    }

    /// Ends the map key that starts at `buffer[start]`.
    fn finish_key(&mut self, start: usize) -> Result<()> {
        self.key_depth -= 1;
        if self.buffer.get(start) != Some(&b'"') {
            let key = String::from_utf8(self.buffer.split_off(start)).expect("JSON is UTF-8");
            self.write_marker();
            self.serialize_str(&key)?;
        }
        self.buffer.push(b':');
        Ok(())
    }

    fn open_container<'b>(&'b mut self, opening: u8, closing: &'static [u8]) -> Container<'a, 'b> {
        self.buffer.push(opening);
        (self.some_count, self.is_first_item) = (0, true);
        Container { encoder: self, closing }
    }

    fn open_variant<'b>(&'b mut self, variant: &str) -> Result<Container<'a, 'b>> {
        let container = self.open_container(b'{', b"}");
        container.encoder.write_field_name(variant)?;
        Ok(container)
    }
}

macro_rules! serialize_scalars {
    ($($method:ident: $type:ty),*) => {$(
        fn $method(self, value: $type) -> Result<()> {
            serde_json::Serializer::new(self).$method(value)
        }
    )*};
}

impl<'a, 'b> Serializer for &'b mut Encoder<'a> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Container<'a, 'b>;
    type SerializeTuple = Container<'a, 'b>;
    type SerializeTupleStruct = Container<'a, 'b>;
    type SerializeTupleVariant = Container<'a, 'b>;
    type SerializeMap = Container<'a, 'b>;
    type SerializeStruct = Container<'a, 'b>;
    type SerializeStructVariant = Container<'a, 'b>;

    serialize_scalars!(
        serialize_bool: bool, serialize_char: char, serialize_bytes: &[u8],
        serialize_i8: i8, serialize_i16: i16, serialize_i32: i32, serialize_i64: i64,
        serialize_u8: u8, serialize_u16: u16, serialize_u32: u32, serialize_u64: u64,
        serialize_i128: i128, serialize_u128: u128
    );

    fn serialize_f32(self, value: f32) -> Result<()> {
        match value.is_finite() {
            true => serde_json::to_writer(self, &value),
            false => self.serialize_f64(value.into()),
        }
    }

    fn serialize_f64(self, value: f64) -> Result<()> {
        match value {
            f64::INFINITY => self.write_marked_value(FLOAT_PREFIX, "inf"),
            f64::NEG_INFINITY => self.write_marked_value(FLOAT_PREFIX, "-inf"),
            _ if value.is_nan() => self.write_marked_value(FLOAT_PREFIX, "NaN"),
            _ => serde_json::to_writer(self, &value),
        }
    }

    fn serialize_str(self, value: &str) -> Result<()> {
        match std::mem::take(&mut self.is_raw) {
            true if value == "null" => self.serialize_unit(),
            true => self.write_text(value),
            false => serde_json::to_writer(self, value),
        }
    }

    fn serialize_none(self) -> Result<()> {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        self.some_count += u32::from(self.purpose == Purpose::Migration || self.key_depth > 0);
        value.serialize(self)
    }

    fn serialize_unit(self) -> Result<()> {
        match self.some_count {
            0 => self.write_text("null"),
            some_count => self.write_marked_value(SOME_PREFIX, some_count),
        }
    }

    fn serialize_unit_struct(self, _: &str) -> Result<()> {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Result<()> {
        self.serialize_str(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<()> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> Result<()> {
        let container = self.open_variant(variant)?;
        value.serialize(&mut *container.encoder)?;
        container.close()
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Container<'a, 'b>> {
        Ok(self.open_container(b'[', b"]"))
    }

    fn serialize_tuple(self, _: usize) -> Result<Container<'a, 'b>> {
        self.serialize_seq(None)
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Container<'a, 'b>> {
        self.serialize_seq(None)
    }

    fn serialize_tuple_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        _: usize,
    ) -> Result<Container<'a, 'b>> {
        Ok(self.open_variant(variant)?.encoder.open_container(b'[', b"]}"))
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Container<'a, 'b>> {
        Ok(self.open_container(b'{', b"}"))
    }

    fn serialize_struct(self, name: &str, _: usize) -> Result<Container<'a, 'b>> {
        if name == RAW_VALUE_NAME || (name == NUMBER_NAME && self.purpose == Purpose::Query) {
            self.is_raw = true;
            return Ok(Container { encoder: self, closing: b"" });
        }
        self.serialize_map(None)
    }

    fn serialize_struct_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        _: usize,
    ) -> Result<Container<'a, 'b>> {
        Ok(self.open_variant(variant)?.encoder.open_container(b'{', b"}}"))
    }
}

/// An open array or object.
pub struct Container<'a, 'b> {
    encoder: &'b mut Encoder<'a>,
    closing: &'static [u8],
}

impl Container<'_, '_> {
    fn close(self) -> Result<()> {
        self.encoder.is_first_item = false;
        self.closing.iter().for_each(|&byte| self.encoder.buffer.push(byte));
        Ok(())
    }
}

macro_rules! implement_containers {
    ($($trait:ident::$method:ident($($name:ident)?)),*) => {$(
        impl ser::$trait for Container<'_, '_> {
            type Ok = ();
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &str,)? value: &T) -> Result<()> {
                implement_containers!(@prefix self $($name)?);
                value.serialize(&mut *self.encoder)
            }

            fn end(self) -> Result<()> {
                self.close()
            }
        }
    )*};
    (@prefix $self:ident) => { $self.encoder.write_separator() };
    (@prefix $self:ident $name:ident) => { $self.encoder.write_field_name($name)? };
}

implement_containers!(
    SerializeSeq::serialize_element(),
    SerializeTuple::serialize_element(),
    SerializeTupleStruct::serialize_field(),
    SerializeTupleVariant::serialize_field(),
    SerializeStruct::serialize_field(name),
    SerializeStructVariant::serialize_field(name)
);

impl ser::SerializeMap for Container<'_, '_> {
    type Ok = ();
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        self.encoder.write_separator();
        self.encoder.key_depth += 1;
        let start = self.encoder.buffer.len();
        key.serialize(&mut *self.encoder)?;
        self.encoder.finish_key(start)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        value.serialize(&mut *self.encoder)
    }

    fn end(self) -> Result<()> {
        self.close()
    }
}
