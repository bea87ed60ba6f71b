/** Reading at a snapshot: views, the fetches behind them, and watches. */
@NullMarked
package dev.keelson.client.internal.view;

import org.jspecify.annotations.NullMarked;
