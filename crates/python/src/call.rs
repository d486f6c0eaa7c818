//! Calls, and the handles of those that are under way.

use std::cell::Cell;
use std::ffi::{c_char, c_int};
use std::time::Duration;

use driftsum::{
    Borrowed, Collective, DataType, Op, Origin, Rank, RawCall, Region, Report, Splits, Step,
};
use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyCapsule, PyTuple};

use crate::errors::waited;
use crate::owner::{Owner, release_dropped};

/// An address and a length in bytes.
pub type Bytes = (usize, usize);

/// The fields of `driftsum.Report`.
pub type Fields = (Step, Vec<Rank>, bool, u32, Vec<String>, Vec<u32>, Option<Py<PyAny>>);

/// For a call that borrows its result: the function that makes an array of a [`Loan`].
pub type Wrap = Option<Py<PyAny>>;

thread_local! {
    static IS_BACKGROUND: Cell<bool> = const { Cell::new(false) };
    /// Set inside [`Handle::watch`], so a callback that finds it set is being run on the spot.
    static IS_WATCHING: Cell<bool> = const { Cell::new(false) };
}

/// Whether this is the thread that runs the callbacks of handles, and so can't wait for one of those.
#[pyfunction]
pub fn is_background() -> bool {
    IS_BACKGROUND.get()
}

/// The address of an array's first byte. `array.ctypes.data` takes several times as long.
#[pyfunction]
pub fn address_of(array: &Bound<'_, PyAny>) -> PyResult<usize> {
    /// The start of NumPy's `PyArrayInterface`.
    #[repr(C)]
    struct Interface {
        two: c_int,
        dimensions: c_int,
        kind: c_char,
        item_bytes: c_int,
        flags: c_int,
        shape: *const isize,
        strides: *const isize,
        data: *mut u8,
    }
    let capsule = array.getattr(intern!(array.py(), "__array_struct__"))?;
    let interface = capsule.cast::<PyCapsule>()?.pointer_checked(None)?.cast::<Interface>();
    // SAFETY: the array interface protocol says what this capsule points to, and the capsule keeps that alive.
    Ok(unsafe { interface.as_ref() }.data.expose_provenance())
}

pub fn duration(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX)
}

pub fn fields(py: Python<'_>, report: Report, wrap: &Wrap) -> PyResult<Fields> {
    let Report { step, missing, included, world_size, slow_nics, slow_paths, result, .. } = report;
    let array = wrap.as_ref().zip(result).map(|(wrap, result)| wrap.call1(py, (Loan(result),)));
    Ok((step, missing, included, world_size, slow_nics, slow_paths, array.transpose()?))
}

#[pyclass(frozen, module = "driftsum._native")]
pub struct Loan(Borrowed);

#[pymethods]
impl Loan {
    fn locate(&self) -> Bytes {
        (self.0.as_ptr().expose_provenance(), self.0.len())
    }
}

/// `driftsum._native.Call`.
#[derive(FromPyObject)]
pub struct Call<'py>(
    String,
    Bound<'py, PyAny>,
    Bound<'py, PyAny>,
    Bytes,
    Bound<'py, PyAny>,
    Py<PyAny>,
);

/// Those of an [`Origin`], in their order.
pub type OriginFields = (u32, bool, u16, bool);

impl Call<'_> {
    pub fn into_raw(self, origin: OriginFields) -> PyResult<(RawCall, Wrap)> {
        let Call(collective, argument, dtype, input, output, owner) = self;
        let unknown = |name: &str| PyValueError::new_err(format!("{name:?} is unknown"));
        let op = || {
            let name: String = argument.extract()?;
            let mut ops = [Op::Sum, Op::Avg, Op::Min, Op::Max].into_iter();
            ops.find(|op| op.name() == name).ok_or_else(|| unknown(&name))
        };
        let mut splits = Splits::default();
        let collective = match collective.as_str() {
            "all_reduce" => Collective::AllReduce(op()?),
            "reduce_scatter" => Collective::ReduceScatter(op()?),
            "all_gather" if argument.is_none() => Collective::AllGather,
            "all_gather" => {
                (splits.sends, splits.receives) = argument.extract()?;
                Collective::UnevenAllGather { sizes: splits.digest() }
            }
            "broadcast" => Collective::Broadcast { root: argument.extract()? },
            "barrier" => Collective::Barrier,
            "gather" => Collective::Gather { root: argument.extract()? },
            "scatter" => Collective::Scatter { root: argument.extract()? },
            "all_to_all" if argument.is_none() => Collective::AllToAll,
            "all_to_all" => {
                (splits.sends, splits.receives) = argument.extract()?;
                Collective::UnevenAllToAll
            }
            "send" | "recv" => {
                let (from, to) = argument.extract()?;
                Collective::Send { from, to }
            }
            name => return Err(unknown(name)),
        };
        let dtype = if dtype.is_instance_of::<PyTuple>() {
            let (item_bytes, digest) = dtype.extract()?;
            DataType::Opaque { item_bytes, digest }
        } else {
            let name: String = dtype.extract()?;
            driftsum::dtype_named(&name).ok_or_else(|| unknown(&name))?
        };
        let region = |(at, len): Bytes| Region::new(std::ptr::with_exposed_provenance_mut(at), len);
        let (output, wrap) = match output.is_callable() {
            true => (None, Some(output.unbind())),
            false => (Some(region(output.extract()?)), None),
        };
        let (input, owner) = (region(input), Box::new(Owner::new(owner)));
        let (callback, overtakes, twin, overtakes_twin) = origin;
        let origin = Origin { callback, overtakes, twin, overtakes_twin };
        Ok((RawCall { collective, dtype, input, output, splits, origin, owner: Some(owner) }, wrap))
    }
}

#[pyclass(frozen, module = "driftsum._native")]
pub struct Handle(pub driftsum::Handle, pub Wrap);

#[pymethods]
impl Handle {
    #[getter]
    fn step(&self) -> Step {
        self.0.step()
    }

    fn wait(&self, py: Python<'_>, seconds: Option<f64>) -> PyResult<Fields> {
        let wait = || match seconds {
            Some(seconds) => self.0.wait_for(duration(seconds)),
            None => self.0.wait(),
        };
        waited(py, &self.1, wait)
    }

    fn set_timeout(&self, seconds: Option<f64>) {
        self.0.set_timeout(seconds.map(duration));
    }

    fn acknowledge(&self) {
        self.0.acknowledge();
    }

    fn done(&self, py: Python<'_>) -> bool {
        let is_done = py.detach(|| self.0.is_done());
        release_dropped(py);
        is_done
    }

    fn give_up(&self, py: Python<'_>) {
        py.detach(|| self.0.give_up());
    }

    fn is_ready(&self, py: Python<'_>) -> bool {
        py.detach(|| self.0.is_ready())
    }

    fn add_done_callback(&self, py: Python<'_>, callback: Py<PyAny>) {
        if !self.watch(py, callback.clone_ref(py)) {
            run_callback(py, &callback);
        }
    }

    /// Leaves `callback` to the background thread. If the call is done already, it returns false instead.
    fn watch(&self, py: Python<'_>, callback: Py<PyAny>) -> bool {
        let callback = Owner::new(callback);
        let run = move |_| {
            if !IS_WATCHING.replace(false) {
                IS_BACKGROUND.set(true);
                Python::try_attach(|py| run_callback(py, &callback.into_inner()));
            }
        };
        let is_pending = py.detach(|| {
            IS_WATCHING.set(true);
            self.0.on_done(run);
            IS_WATCHING.replace(false)
        });
        release_dropped(py);
        is_pending
    }
}

fn run_callback(py: Python<'_>, callback: &Py<PyAny>) {
    release_dropped(py);
    if let Err(error) = callback.call0(py) {
        error.write_unraisable(py, Some(callback.bind(py)));
    }
}
