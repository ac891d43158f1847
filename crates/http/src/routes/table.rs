//! Declares each route together with its [`RouteClass`], so that none has limits by default.

use std::collections::BTreeMap;

use axum::{Router, handler::Handler, http::Method, routing};

use crate::pools::RouteClass;

/// The classes of each path's `GET` and `POST` handlers.
#[derive(Default)]
pub(crate) struct RouteClasses(BTreeMap<&'static str, [Option<RouteClass>; 2]>);

impl RouteClasses {
    /// A request for which no handler exists has the class of its path's other method, or else
    /// that of a small request.
    pub fn find_class(&self, path: &str, method: &Method) -> RouteClass {
        let [get, post] = self.0.get(path).copied().unwrap_or_default();
        match *method {
            Method::POST => post.or(get).unwrap_or(RouteClass::Single),
            _ => get.or(post).unwrap_or(RouteClass::Read),
        }
    }
}

pub(super) struct RouteTable<S> {
    pub router: Router<S>,
    pub classes: RouteClasses,
}

impl<S: Clone + Send + Sync + 'static> RouteTable<S> {
    pub fn new() -> Self {
        Self { router: Router::new(), classes: RouteClasses::default() }
    }

    pub fn add_get<T: 'static>(
        mut self,
        path: &'static str,
        class: RouteClass,
        handler: impl Handler<T, S>,
    ) -> Self {
        self.classes.0.entry(path).or_default()[0] = Some(class);
        Self { router: self.router.route(path, routing::get(handler)), ..self }
    }

    pub fn add_post<T: 'static>(
        mut self,
        path: &'static str,
        class: RouteClass,
        handler: impl Handler<T, S>,
    ) -> Self {
        self.classes.0.entry(path).or_default()[1] = Some(class);
        Self { router: self.router.route(path, routing::post(handler)), ..self }
    }
}
