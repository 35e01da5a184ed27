//! Deserializes a state.

use serde::{
    Deserialize, Deserializer,
    de::{IntoDeserializer, Visitor, value::MapDeserializer},
    forward_to_deserialize_any,
};
use serde_json::{Error, Result};

use super::{FLOAT_PREFIX, RAW_VALUE_NAME, SOME_PREFIX, access::Items, scanner::Scanner};

pub struct Decoder<'a> {
    pub scanner: Scanner<'a>,
    /// Whether the next token is a map key that is still in its quotes.
    pub is_key: bool,
    /// Present inside a `$some` value: the number of `Some` that remain around its null.
    some_count: Option<u32>,
}

/// The start of a value.
enum Token {
    Null,
    Bool(bool),
    Unsigned(u128),
    Negative(i128),
    Float(f64),
    String,
    Array,
    Object,
}

fn parse_scalar(text: &str) -> Option<Token> {
    let integer = match text {
        "null" => return Some(Token::Null),
        "true" | "false" => return Some(Token::Bool(text == "true")),
        _ if text.starts_with('-') => text.parse().map(Token::Negative),
        _ => text.parse::<u64>().map(u128::from).or_else(|_| text.parse()).map(Token::Unsigned),
    };
    integer.ok().or_else(|| text.parse().ok().map(Token::Float))
}

impl<'a> Decoder<'a> {
    pub fn new(scanner: Scanner<'a>) -> Self {
        Self { scanner, is_key: false, some_count: None }
    }

    fn unquote_key(&mut self) -> Result<()> {
        if std::mem::take(&mut self.is_key) { self.scanner.unquote_string() } else { Ok(()) }
    }

    /// Unquotes a marked key and enters a `$some` value.
    fn begin_value(&mut self) -> Result<()> {
        if self.scanner.is_marked() {
            self.unquote_key()?;
            if self.scanner.is_marked() && self.scanner.skip_text(SOME_PREFIX) {
                self.some_count = Some(u32::deserialize(&mut *self)?);
                self.scanner.expect_text("}")?;
            }
        }
        Ok(())
    }

    /// Consumes a scalar or an opening bracket, but not a string.
    #[inline(never)]
    fn read_token(&mut self) -> Result<Token> {
        self.begin_value()?;
        let scanner = &mut self.scanner;
        let token = match scanner.peek_token() {
            _ if self.some_count.take().is_some() => Some(Token::Null),
            Some(b'"') => Some(Token::String),
            Some(b'{') if scanner.is_marked() && scanner.skip_text(FLOAT_PREFIX) => {
                let value = scanner.read_string()?.parse().ok();
                scanner.expect_text("}")?;
                value.map(Token::Float)
            }
            Some(b'{') => scanner.skip_text("{").then_some(Token::Object),
            Some(b'[') => scanner.skip_text("[").then_some(Token::Array),
            _ => parse_scalar(scanner.read_value_text()?),
        };
        token.ok_or_else(|| scanner.create_error("a value"))
    }

    /// Removes one `Some` from a `$some` value, if it has one left.
    fn enter_some(&mut self) -> Result<bool> {
        self.begin_value()?;
        let count = self.some_count.as_mut().filter(|count| **count > 0);
        Ok(count.map(|count| *count -= 1).is_some())
    }
}

/// Plain JSON quotes a key of these types without a marker.
macro_rules! deserialize_scalars {
    ($($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            self.unquote_key()?;
            self.deserialize_any(visitor)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Decoder<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.enter_some()? {
            return visitor.visit_some(self);
        }
        match self.read_token()? {
            Token::Null => visitor.visit_unit(),
            Token::Bool(value) => visitor.visit_bool(value),
            Token::Unsigned(value) => match value.try_into() {
                Ok(value) => visitor.visit_u64(value),
                Err(_) => visitor.visit_u128(value),
            },
            Token::Negative(value) => match value.try_into() {
                Ok(value) => visitor.visit_i64(value),
                Err(_) => visitor.visit_i128(value),
            },
            Token::Float(value) => visitor.visit_f64(value),
            Token::String => visitor.visit_str(&self.scanner.read_string()?),
            Token::Array => {
                let value = visitor.visit_seq(Items::new(self))?;
                self.scanner.expect_text("]").map(|()| value)
            }
            Token::Object => {
                let value = visitor.visit_map(Items::new(self))?;
                self.scanner.expect_text("}").map(|()| value)
            }
        }
    }

    deserialize_scalars! {
        deserialize_bool deserialize_f64
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128
    }

    /// Parses the digits directly, because a conversion from `f64` would round twice.
    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.unquote_key()?;
        if !matches!(self.scanner.peek_token(), Some(b'-' | b'0'..=b'9')) {
            return self.deserialize_any(visitor);
        }
        let value = self.scanner.read_value_text()?.parse();
        visitor.visit_f32(value.map_err(|_| self.scanner.create_error("a number"))?)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.scanner.peek_token() {
            Some(b'"') => visitor.visit_str(&self.scanner.read_string()?),
            _ => self.deserialize_any(visitor),
        }
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.begin_value()?;
        match self.scanner.peek_token() {
            Some(b'[') => visitor.visit_byte_buf(Box::<[u8]>::deserialize(self)?.into()),
            _ => self.deserialize_any(visitor),
        }
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if !self.enter_some()?
            && (self.some_count.take().is_some() || self.scanner.skip_text("null"))
        {
            return visitor.visit_none();
        }
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value> {
        if name != RAW_VALUE_NAME {
            return visitor.visit_newtype_struct(self);
        }
        let text = match self.some_count.take() {
            Some(_) => "null",
            None => self.scanner.read_value_text()?,
        };
        visitor.visit_map(MapDeserializer::new([(name, text)].into_iter()))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.begin_value()?;
        if self.scanner.peek_token() == Some(b'"') {
            return visitor.visit_enum(self.scanner.read_string()?.into_deserializer());
        }
        if !self.scanner.skip_text("{") {
            return self.deserialize_any(visitor);
        }
        let value = visitor.visit_enum(&mut *self)?;
        self.scanner.expect_text("}").map(|()| value)
    }

    forward_to_deserialize_any! {
        char unit unit_struct seq tuple tuple_struct map struct identifier ignored_any
    }
}
