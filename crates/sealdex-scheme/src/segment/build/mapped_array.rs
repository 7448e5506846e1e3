//! The builder's large temporary arrays.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use memmap2::MmapMut;

/// An array in an anonymous mapping, which returns its memory when dropped. An allocator would keep
/// it for a while, and so add it to the peak of the next step.
pub(super) struct MappedArray<T>(MmapMut, PhantomData<T>);

impl<T: Pod> MappedArray<T> {
    pub fn zeroed(length: usize) -> Self {
        let byte_count = length * size_of::<T>();
        let mapping = MmapMut::map_anon(byte_count)
            .unwrap_or_else(|error| panic!("cannot map {byte_count} bytes for a build: {error}"));
        // Advice affects only speed.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise(memmap2::Advice::HugePage);
        Self(mapping, PhantomData)
    }
}

impl<T: Pod> Deref for MappedArray<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        bytemuck::cast_slice(&self.0)
    }
}

impl<T: Pod> DerefMut for MappedArray<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.0)
    }
}
