//! The namespace declarations that are in scope.
//!
//! Each declaration is copied once, and shared by the elements that use it. Resolving a name
//! therefore costs nothing that depends on the length or the number of the namespaces.

use std::collections::HashMap;
use std::rc::Rc;

use compact_str::CompactString;

pub(super) struct Namespaces {
    /// The declarations of each prefix, innermost last. The default namespace has the empty prefix.
    by_prefix: HashMap<CompactString, Vec<Rc<str>>>,
    /// The depth and the prefix of each declaration in scope, in document order.
    declarations: Vec<(usize, CompactString)>,
}

impl Namespaces {
    pub fn new() -> Self {
        let predefined = [("", ""), ("xml", "http://www.w3.org/XML/1998/namespace")];
        let by_prefix = predefined.map(|(prefix, name)| (prefix.into(), vec![name.into()])).into();
        Self { by_prefix, declarations: Vec::new() }
    }

    /// Binds `prefix` until the element at `depth` is closed.
    pub fn declare_prefix(&mut self, depth: usize, prefix: &str, namespace: &str) {
        self.by_prefix.entry(prefix.into()).or_default().push(namespace.into());
        self.declarations.push((depth, prefix.into()));
    }

    /// Removes the declarations of the element at `depth`.
    pub fn close_scope(&mut self, depth: usize) {
        while let Some((_, prefix)) =
            self.declarations.pop_if(|(declared_depth, _)| *declared_depth == depth)
        {
            let stack = self.by_prefix.get_mut(&prefix).expect("the prefix is declared");
            stack.pop();
            if stack.is_empty() {
                self.by_prefix.remove(&prefix);
            }
        }
    }

    /// Returns `None` if `prefix` is not declared.
    pub fn resolve_prefix(&self, prefix: &str) -> Option<Rc<str>> {
        self.by_prefix.get(prefix)?.last().cloned()
    }
}
