//! The part of `rdkafka.h` that the benchmark calls.

use std::{
    ffi::{CStr, CString, c_char, c_int, c_void},
    path::Path,
};

use anyhow::{Context, bail, ensure};
use libloading::Library;

use crate::cluster::ClusterAccess;

/// A nullable pointer to one of librdkafka's opaque types.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct Handle(pub *mut c_void);

// SAFETY: the clients, topics and queues of librdkafka are thread-safe.
unsafe impl Send for Handle {}
// SAFETY: as for `Send`.
unsafe impl Sync for Handle {}

/// The leading fields of `rd_kafka_message_t`.
#[repr(C)]
pub(super) struct Message {
    pub error_code: c_int,
    topic: Handle,
    partition: i32,
    pub value: *const u8,
    pub value_length: usize,
    pub key: *const u8,
    pub key_length: usize,
    pub offset: i64,
}

macro_rules! define_functions {
    ($($name:ident($($parameter:ty),*) $(-> $result:ty)?;)*) => {
        /// Each field is the function of that name with the prefix `rd_kafka_`.
        pub(super) struct Functions {
            $(pub $name: unsafe extern "C" fn($($parameter),*) $(-> $result)?,)*
        }

        impl Functions {
            fn resolve(library: &'static Library) -> Result<Self, libloading::Error> {
                // SAFETY: the signatures are those of `rdkafka.h`, whose ABI is stable.
                unsafe { Ok(Self { $($name: *library.get(concat!("rd_kafka_", stringify!($name)).as_bytes())?,)* }) }
            }
        }
    };
}

define_functions! {
    conf_new() -> Handle;
    conf_set(Handle, *const c_char, *const c_char, *mut u8, usize) -> c_int;
    conf_set_events(Handle, c_int);
    new(ClientKind, Handle, *mut u8, usize) -> Handle;
    destroy(Handle);
    topic_destroy(Handle);
    queue_destroy(Handle);
    err2str(c_int) -> *const c_char;
    topic_new(Handle, *const c_char, *mut c_void) -> Handle;
    produce(Handle, i32, c_int, *const u8, usize, *const u8, usize, *mut c_void) -> c_int;
    last_error() -> c_int;
    queue_get_main(Handle) -> Handle;
    queue_poll(Handle, c_int) -> Handle;
    event_message_next(Handle) -> *const Message;
    event_destroy(Handle);
    topic_partition_list_new(c_int) -> Handle;
    topic_partition_list_add(Handle, *const c_char, i32) -> Handle;
    topic_partition_list_set_offset(Handle, *const c_char, i32, i64) -> c_int;
    topic_partition_list_destroy(Handle);
    assign(Handle, Handle) -> c_int;
    consumer_poll(Handle, c_int) -> *mut Message;
    message_headers(*const Message, *mut Handle) -> c_int;
    header_get_all(Handle, usize, *mut *const c_char, *mut *const u8, *mut usize) -> c_int;
    message_destroy(*mut Message);
}

#[repr(C)]
pub(super) enum ClientKind {
    Producer,
    Consumer,
}

const DELIVERY_EVENT: c_int = 1;

/// The loaded library and the settings of its clients. Both live until the process exits.
pub struct Librdkafka {
    pub(super) functions: Functions,
    settings: Vec<String>,
}

impl Librdkafka {
    /// Each of `overrides` is `NAME=VALUE`.
    pub fn load(
        path: &Path,
        access: &ClusterAccess,
        overrides: &[String],
    ) -> anyhow::Result<&'static Self> {
        // SAFETY: the user names librdkafka, whose initializers have no preconditions.
        let library = unsafe { Library::new(path) }.with_context(|| {
            format!("cannot load {}; install librdkafka or pass --librdkafka", path.display())
        })?;
        let urls = access
            .gateway_urls
            .iter()
            .filter_map(|url| url.trim_end_matches('/').split_once("://"));
        let (schemes, addresses): (Vec<_>, Vec<_>) = urls.unzip();
        ensure!(!addresses.is_empty(), "Kafka requests need --gateway");
        let token = access.client_config.token.as_ref().context("Kafka requests need a token")?;
        let settings = [
            format!("bootstrap.servers={}", addresses.join(",")),
            format!(
                "security.protocol=SASL_{}",
                if schemes[0] == "https" { "SSL" } else { "PLAINTEXT" }
            ),
            format!("sasl.password={}", token.0),
            "sasl.mechanism=PLAIN".into(),
            "sasl.username=bench".into(),
        ];
        let functions = Functions::resolve(Box::leak(Box::new(library)))?;
        Ok(Box::leak(Box::new(Self { functions, settings: [&settings, overrides].concat() })))
    }

    pub(super) fn create_client(
        &self,
        kind: ClientKind,
        default_setting: String,
    ) -> anyhow::Result<Handle> {
        let (functions, mut error) = (&self.functions, [0; 512]);
        // SAFETY: the strings are terminated, `error` has the stated length, and `new` takes `config`.
        unsafe {
            let config = (functions.conf_new)();
            (functions.conf_set_events)(config, DELIVERY_EVENT);
            for setting in [&default_setting].into_iter().chain(&self.settings) {
                let (name, value) = setting
                    .split_once('=')
                    .with_context(|| format!("{setting:?} is not NAME=VALUE"))?;
                let (name, value) = (CString::new(name)?, CString::new(value)?);
                let status = (functions.conf_set)(
                    config,
                    name.as_ptr(),
                    value.as_ptr(),
                    error.as_mut_ptr(),
                    error.len(),
                );
                ensure!(status == 0, "librdkafka: {:?}", CStr::from_bytes_until_nul(&error)?);
            }
            let client = (functions.new)(kind, config, error.as_mut_ptr(), error.len());
            ensure!(!client.0.is_null(), "librdkafka: {:?}", CStr::from_bytes_until_nul(&error)?);
            Ok(client)
        }
    }

    pub(super) fn check_error_code(&self, error_code: c_int) -> anyhow::Result<()> {
        if error_code != 0 {
            // SAFETY: `err2str` returns a terminated string for every code.
            let description = unsafe { CStr::from_ptr((self.functions.err2str)(error_code)) };
            bail!("librdkafka: {description:?}");
        }
        Ok(())
    }
}
