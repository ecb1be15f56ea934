//! A simulated thread: a coroutine with thread-local variables of its own.
//!
//! On x86-64, code finds its thread-local variables just below the address in the FS register. So
//! each thread gets such a block from glibc's loader, and the register changes with the thread.

use std::arch::asm;
use std::ffi::c_void;
use std::ptr::{copy_nonoverlapping, null, null_mut};

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

use crate::ProcessId;
use crate::kernel::{Appointment, NOTHING, ThreadId, WaitKey, kernel};

const STACK_BYTES: usize = 8 << 20;
/// Where glibc's thread control block points to itself.
const SELF_OFFSETS: [usize; 2] = [0, 16];
/// Where it has the flags and secrets that all threads of a program share.
const SHARED_FIELDS: std::ops::Range<usize> = 24..56;
const HAS_FS_INSTRUCTIONS: u64 = 2;
const GLOBAL_LOCALE: libc::locale_t = std::ptr::without_provenance_mut(usize::MAX);

pub type Destructor = unsafe extern "C" fn(*mut c_void);

pub struct Thread {
    pub process: ProcessId,
    /// Its `pthread_t`.
    pub handle: usize,
    pub is_main: bool,
    pub is_detached: bool,
    pub has_ended: bool,
    pub waits_on: WaitKey,
    pub appointment: Option<Appointment>,
    pub was_woken: bool,
    /// How often it has read a clock or yielded since it last waited.
    pub spins: u32,
    /// Its value for each `pthread_key_t`.
    pub values: Vec<*mut c_void>,
    pub at_exit: Vec<(Destructor, *mut c_void)>,
    coroutine: Option<Box<Coroutine<(), (), ()>>>,
    yielder: *const Yielder<(), ()>,
}

/// A stack and a thread control block, which serve one thread after another.
pub struct Body {
    stack: DefaultStack,
    pub control_block: usize,
}

/// Checks that this machine can switch threads, and tells libraries to expect several.
pub fn prepare() {
    // SAFETY: both symbols are glibc's, and the second is a writable flag.
    unsafe {
        let can_switch = libc::getauxval(libc::AT_HWCAP2) & HAS_FS_INSTRUCTIONS != 0;
        assert!(can_switch, "the simulation needs Linux 5.9 or later, and a CPU with FSGSBASE");
        let flag = libc::dlsym(libc::RTLD_DEFAULT, c"__libc_single_threaded".as_ptr());
        flag.cast::<u8>().as_mut().into_iter().for_each(|flag| *flag = 0);
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

impl Body {
    pub fn new() -> Body {
        // SAFETY: this is how `pthread_create` makes a control block, whose header is fixed by the ABI.
        let control_block = unsafe {
            let allocate = libc::dlsym(libc::RTLD_DEFAULT, c"_dl_allocate_tls".as_ptr());
            assert!(!allocate.is_null(), "the simulation needs glibc");
            let allocate: extern "C" fn(*mut u8) -> *mut u8 = std::mem::transmute(allocate);
            let (block, start) = (allocate(null_mut()), SHARED_FIELDS.start);
            let own = control_block() as *const u8;
            copy_nonoverlapping(own.add(start), block.add(start), SHARED_FIELDS.len());
            SELF_OFFSETS.iter().for_each(|&at| block.add(at).cast::<*mut u8>().write(block));
            block as usize
        };
        Body { stack: DefaultStack::new(STACK_BYTES).expect("a stack is mapped"), control_block }
    }
}

impl Thread {
    pub fn new(process: ProcessId, body: Body, main: Box<dyn FnOnce()>) -> Thread {
        let live = move |yielder: &Yielder<(), ()>, ()| {
            kernel().own_thread().yielder = yielder;
            // SAFETY: this only sets up the thread's tables for `isspace` and the like.
            unsafe { libc::uselocale(GLOBAL_LOCALE) };
            main();
            if !kernel().own_thread().is_main {
                run_destructors();
            }
        };
        Thread {
            process,
            handle: body.control_block,
            is_main: false,
            is_detached: false,
            has_ended: false,
            waits_on: NOTHING,
            appointment: None,
            was_woken: false,
            spins: 0,
            values: Vec::new(),
            at_exit: Vec::new(),
            coroutine: Some(Box::new(Coroutine::with_stack(body.stack, live))),
            yielder: null(),
        }
    }

    /// Abandons the thread wherever it is.
    pub fn take_body(&mut self) -> Option<Body> {
        let mut coroutine = self.coroutine.take()?;
        // SAFETY: whatever refers to this stack belongs to a process that never runs again.
        unsafe { coroutine.force_reset() };
        Some(Body { stack: coroutine.into_stack(), control_block: self.handle })
    }
}

fn run_destructors() {
    let next = || {
        kernel().own_thread().at_exit.pop().or_else(|| {
            let keys = kernel().own_process().keys.clone();
            let mut values = kernel().own_thread().values.iter_mut().zip(keys);
            let (value, destructor) = values.find(|(it, key)| !it.is_null() && key.is_some())?;
            Some((destructor?, std::mem::replace(value, null_mut())))
        })
    };
    while let Some((destructor, value)) = next() {
        // SAFETY: the thread registered this pair to be called now.
        unsafe { destructor(value) };
    }
}

/// Runs a thread until it waits, and says whether it has ended instead.
pub fn resume(id: ThreadId) -> bool {
    kernel().current = Some(id);
    let (thread, own) = (kernel().own_thread(), control_block());
    thread.spins = 0;
    let coroutine = &raw mut **thread.coroutine.as_mut().expect("a thread that is ready is alive");
    // SAFETY: nothing here uses a thread-local variable in between, and the box does not move.
    let outcome = unsafe {
        asm!("wrfsbase {}", in(reg) thread.handle, options(nostack));
        let outcome = (*coroutine).resume(());
        asm!("wrfsbase {}", in(reg) own, options(nostack));
        outcome
    };
    kernel().current = None;
    matches!(outcome, CoroutineResult::Return(()))
}

/// Goes back to the scheduler, from the running thread.
pub fn suspend(id: ThreadId) {
    let yielder = kernel().threads[id].yielder;
    // SAFETY: it lives at the bottom of this thread's stack.
    unsafe { (*yielder).suspend(()) };
}

pub fn control_block() -> usize {
    // SAFETY: it has no preconditions.
    unsafe { libc::pthread_self() as usize }
}
