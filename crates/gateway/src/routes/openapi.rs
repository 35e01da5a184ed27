//! The parts of the OpenAPI description that no single handler defines.

use utoipa::{
    OpenApi, PartialSchema, ToSchema,
    openapi::{
        self, Content, KnownFormat, ObjectBuilder, Ref, RefOr, ResponseBuilder, Schema,
        SchemaFormat, Type,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};

use crate::{error::ApiError, lines::Encoding};

#[derive(OpenApi)]
#[openapi(
    info(title = "Tailfold", description = "Deterministic WebAssembly folds over a replicated log."),
    components(schemas(ApiError, Encoding)),
    security(("token" = []))
)]
struct Description;

pub(super) fn create_description() -> openapi::OpenApi {
    let mut description = Description::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", scheme);
    description
}

/// Declares the error body, which every operation shares.
pub(super) fn add_error_responses(mut description: openapi::OpenApi) -> openapi::OpenApi {
    let content = Content::new(Some(Ref::from_schema_name(ApiError::name())));
    let response =
        ResponseBuilder::new().description("An error").content("application/json", content).build();
    for item in description.paths.paths.values_mut() {
        for operation in
            [&mut item.get, &mut item.put, &mut item.post, &mut item.patch, &mut item.delete]
                .into_iter()
                .flatten()
        {
            operation.responses.responses.insert("default".into(), response.clone().into());
        }
    }
    description
}

/// The schema of a body of raw bytes.
pub(super) struct Binary;

impl PartialSchema for Binary {
    fn schema() -> RefOr<Schema> {
        let format = SchemaFormat::KnownFormat(KnownFormat::Binary);
        ObjectBuilder::new().schema_type(Type::String).format(Some(format)).into()
    }
}

impl ToSchema for Binary {}
