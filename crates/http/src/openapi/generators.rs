//! Rewrites the description into an equivalent one that client generators translate completely.
//!
//! utoipa inlines the arguments of generic types and the fields of enum variants. Generators then
//! emit a duplicate type for each copy, number the variants, or omit the schema.

use heck::ToUpperCamelCase;
use serde_json::{Map, Value, json};

type Schemas = Map<String, Value>;

/// Gives every object schema of `description` a name, and every body a schema.
pub(super) fn adapt_to_generators(description: &mut Value) {
    visit_values(&mut description["paths"], &mut describe_raw_bodies);
    visit_values(&mut description["paths"], &mut add_xml_aliases);
    let schemas = &mut description["components"]["schemas"];
    let schemas = schemas.as_object_mut().expect("the description has schemas");
    // The argument of `Outcome<String>`, to which nothing refers.
    schemas.remove("String");
    let declared = schemas.clone();
    let mut extracted = Schemas::new();
    for (name, schema) in schemas.iter_mut() {
        for child in list_children(schema) {
            visit_values(child, &mut |value| replace_copy(value, &declared));
        }
        for variant in schema.get_mut("oneOf").map(list_children).unwrap_or_default() {
            extract_variant(name, variant, &mut extracted);
        }
    }
    for (name, schema) in extracted {
        assert!(schemas.insert(name.clone(), schema).is_none(), "two schemas are named {name}");
    }
}

/// Calls `visit` on each descendant of `value`, in post-order.
fn visit_values(value: &mut Value, visit: &mut impl FnMut(&mut Value)) {
    list_children(value).into_iter().for_each(|child| visit_values(child, visit));
    visit(value);
}

fn list_children(value: &mut Value) -> Vec<&mut Value> {
    match value {
        Value::Array(items) => items.iter_mut().collect(),
        Value::Object(members) => members.values_mut().collect(),
        _ => Vec::new(),
    }
}

/// A generated method discards a body that has no schema.
fn describe_raw_bodies(value: &mut Value) {
    let content = value.get_mut("content").and_then(Value::as_object_mut);
    for (media_type, body) in content.into_iter().flatten() {
        if body.get("schema").is_none() {
            body["schema"] = match media_type.as_str() {
                "application/octet-stream" => json!({"type": "string", "format": "binary"}),
                "application/json" => json!({"type": "object"}),
                _ => json!({"type": "string"}),
            };
        }
    }
}

/// Some generators omit an operation whose bodies are only `application/xml`. The server ignores
/// a request's media type, and RFC 7303 defines `text/xml` as an alias.
fn add_xml_aliases(operation: &mut Value) {
    for (pointer, alias) in [
        ("/requestBody/content", "application/octet-stream"),
        ("/responses/200/content", "text/xml"),
    ] {
        if let Some(Value::Object(content)) = operation.pointer_mut(pointer)
            && let (1, Some(body)) = (content.len(), content.get("application/xml").cloned())
        {
            content.insert(alias.into(), body);
        }
    }
}

/// Replaces `value` with a reference if it is a copy of one of the `declared` object schemas.
fn replace_copy(value: &mut Value, declared: &Schemas) {
    // An inlined variant is followed by a schema that has only the variant's description.
    if let Some([variant, rest]) = value["allOf"].as_array().map(Vec::as_slice)
        && *rest == json!({"type": "object", "description": rest["description"]})
    {
        *value = variant.clone();
    }
    if value.get("properties").is_some()
        && let Some((name, _)) = declared.iter().find(|(_, schema)| *schema == value)
    {
        *value = create_reference(name);
    }
}

/// Names `{"TAG": {...}}`, a variant of the enum `parent`, and the object of its fields.
fn extract_variant(parent: &str, variant: &mut Value, extracted: &mut Schemas) {
    let Some([Value::String(tag)]) = variant["required"].as_array().map(Vec::as_slice) else {
        return;
    };
    let (name, tag) = (format!("{parent}{}", tag.to_upper_camel_case()), tag.clone());
    let mut extract_schema = |name: String, schema: &mut Value| {
        let reference = create_reference(&name);
        extracted.insert(name, std::mem::replace(schema, reference));
    };
    let fields = &mut variant["properties"][tag];
    if fields.get("type").is_some_and(|field| field == "object") {
        extract_schema(format!("{name}Fields"), fields);
    }
    extract_schema(name, variant);
}

fn create_reference(name: &str) -> Value {
    json!({"$ref": format!("#/components/schemas/{name}")})
}
